"""One peer that fits a small network to a sine wave with Lightning."""

import click
import lightning
import torch

import pushsum


class SineRegression(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.network = torch.nn.Sequential(torch.nn.Linear(1, 32), torch.nn.Tanh(), torch.nn.Linear(32, 1))

    def training_step(self, inputs):
        return torch.nn.functional.mse_loss(self.network(inputs), inputs.sin())

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), lr=0.05)


@click.command(help=__doc__)
@click.argument("data_directory")
@click.option("--credentials", required=True, help="A file from `pushsum enroll`.")
@click.option("--listen", default="127.0.0.1:7400")
@click.option("--seed", "seeds", multiple=True, help="HOST:PORT of a running peer. The first peer has none.")
@click.option("--steps", default=1000, help="Local steps in this run.")
def main(data_directory, steps, **peer_arguments):
    torch.manual_seed(0)
    inputs = 6 * torch.rand(1000, 1) - 3
    model = SineRegression()
    callback = pushsum.LightningCallback(data_directory, weight=len(inputs), **peer_arguments)
    trainer = lightning.Trainer(
        max_steps=steps, callbacks=[callback], logger=False, enable_checkpointing=False, enable_progress_bar=False
    )
    trainer.fit(model, torch.utils.data.DataLoader(inputs, batch_size=32, shuffle=True))
    print(f"loss {model.training_step(inputs):.4f}")


if __name__ == "__main__":
    main()
