"""A model of one night of short jobs, without the protocol. Each fleet size and schedule prints one line of JSON.

A round has a block if 8 phones train in it, and each of them then has an update. A phone stops at its download limit.
"""

import json

import numpy as np

from pushsum import WakeSchedule

HOUR_S, ROUND_S, TRAINING_END_S, MIN_BATCH_COUNT = 3600, 10, 520, 8
# In MB: 50 less the reserve, a block, the whole model, and a round's control messages.
USABLE_MB, BLOCK_MB, MODEL_MB, IDLE_MB = 46.0, 1.3, 8.0, 0.02
# Times count from midnight before the evening. A phone's own timer has a random offset.
SCHEDULES = {
    "own_timer_30_min": None,
    "slots_15_min": WakeSchedule(period_s=900),
    "slots_30_min": WakeSchedule(),
    "slots_30_min_no_delay": WakeSchedule(start_delay_s=30),
    "slots_2_h": WakeSchedule(period_s=2 * HOUR_S),
    "daily_at_3": WakeSchedule(period_s=24 * HOUR_S, offset_s=3 * HOUR_S),
}


def draw_lateness_s(rng):
    """Most jobs start a minute or two late, and a tenth up to an hour."""
    return rng.uniform(0, HOUR_S) if rng.random() < 0.1 else rng.exponential(90)


def plan_job(schedule, wake_time, rng):
    """Return the start of the next job that takes part, and of its training."""
    while True:
        start_time = wake_time + draw_lateness_s(rng)
        if (delay_s := schedule.compute_training_delay_s(start_time)) is not None:
            return start_time, start_time + delay_s
        wake_time = schedule.compute_wake_time(start_time)


def simulate_night(phone_count, shared_schedule, rng):
    """Return each phone's updates and minutes awake, the number of blocks, and the most phones that were awake."""
    plugged_at, unplugged_at = rng.normal(23, 1.5, phone_count) * HOUR_S, rng.normal(31, 1, phone_count) * HOUR_S
    schedules = [shared_schedule or WakeSchedule(offset_s=rng.uniform(0, 1800)) for _ in range(phone_count)]
    start_at, train_at = np.array([plan_job(*each, rng) for each in zip(schedules, plugged_at, strict=True)]).T
    update_counts, awake_rounds, spent_mb = np.zeros((3, phone_count))
    # Each phone starts with a model that is too old for single blocks.
    known_heights, height, max_awake_count = np.full(phone_count, -100), 0, 0
    for now in range(16 * HOUR_S, 36 * HOUR_S, ROUND_S):
        can_run = (spent_mb < USABLE_MB) & (now < unplugged_at)
        for index in np.flatnonzero(can_run & (now >= start_at + TRAINING_END_S)):
            start_at[index], train_at[index] = plan_job(schedules[index], schedules[index].compute_wake_time(now), rng)
        awake = np.flatnonzero(can_run & (now >= start_at))
        if len(training := awake[now >= train_at[awake]]) >= MIN_BATCH_COUNT:
            update_counts[training] += 1
            height += 1
        spent_mb[awake] += IDLE_MB + np.minimum(MODEL_MB, BLOCK_MB * (height - known_heights[awake]))
        known_heights[awake], max_awake_count = height, max(max_awake_count, len(awake))
        awake_rounds[awake] += 1
    return update_counts, awake_rounds * ROUND_S / 60, height, max_awake_count


def main():
    rng = np.random.default_rng(0)
    for phone_count, night_count in ((16, 20), (100, 10), (20_000, 1)):
        for name, schedule in SCHEDULES.items():
            nights = [simulate_night(phone_count, schedule, rng) for _ in range(night_count)]
            update_counts, awake_minutes, block_counts, max_awake_counts = map(np.array, zip(*nights, strict=True))
            result = {
                "phone_count": phone_count,
                "schedule": name,
                "mean_updates": round(update_counts.mean(), 1),
                "fraction_with_25_updates": round((update_counts >= 25).mean(), 3),
                "mean_awake_minutes": round(awake_minutes.mean(), 1),
                "mean_blocks": round(block_counts.mean()),
                "max_awake_count": int(max_awake_counts.max()),
            }
            print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
