# One batch processor, and documents as messages

## The problem

The simulator had its own copy of a batch. Reading the two side by side showed that only the real one advanced the core
again after a call, and that a wrong order of saving and sending in `peer/batch.py` could fail no seed. Signed documents
spread inside the TLS connection, so the simulator copied a generation from the sender's memory along with any message, and
never spread settings.

## The processor

`BatchProcessor.process_batch` returns the core's output only after its store has saved the records. Both drivers pass it the
same network events. It returns messages, not frames: the simulator serializes only a sample of the control messages, to save
time. `BatchEncoder` adds what needs a real machine: frames, the budget's file and the CPU clock. Three planted bugs make the
processor sync one batch late, after an acknowledgment, a share or a receipt.

## The documents

These options were compared by reading, and only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Where the numbers travel | An inventory after the TLS handshake, valid before the `Hello` | In the `Hello`: a client sends none, and a change needs a second message anyway |
| Who starts a transfer | The holder, on seeing an older inventory | A request, which says nothing that the inventory does not |
| What bounds the rate | A delivery is an open request until an inventory confirms it, or a ping shows it lost | One delivery a round, which would queue copies on a link that needs several rounds for 1 MiB |
| Who verifies and saves | The processor, between two events of a batch | A later batch, while which a forger's connection would stay open |

The transport still checks the revocation list, because only it sees certificates.

| Count | Before | After |
|---|---|---|
| Implementations of a batch | 2 | 1 |
| Frame types outside the serializer, for documents | 3 | 0 |
| Constructor callbacks in `fleet/` | 3 | 0 |
| Listeners on the document store | 2 | 0 |

## A wrong suspicion

A first version swapped two of the simulator's random draws, and the test of fleet metrics behind NAT then had a total that was
2.3% off, against its limit of 2%. With the draws in their old order, the worst error over ten seeds was 0.2% with either driver.
So the shared processor was not the cause, but some schedules exceed that limit.
