"""Moving each share exactly once: outboxes, inboxes, settlement and the detection of forks."""
