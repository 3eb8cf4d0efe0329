"""Tokens can do only what they may, for only as long as they may, and one client's greed is not charged to another."""

from .protocol import TRY_AGAIN

SECONDS_TO_REVOKE = 2
PINS_EACH = 2


def tokens(history, verdict):
    for event in history.events["revoked"]:
        if event["what"] == "feed":
            verdict.expect("tokens", not event["outlasted"], event, "a feed outlasted its token")
        elif event["status"] is not None and event["end"] > event["revoked"] + SECONDS_TO_REVOKE:
            late = event["end"] - event["revoked"]
            complaint = f"a {event['what']} request got {event['status']}, {late:.1f} s after its token was revoked"
            verdict.expect("tokens", event["status"] == 401, event, complaint)
    for event in history.events["trespass"]:
        complaint = f"{event['who']} got {event['status']} from {event['path']}"
        verdict.expect("tokens", event["status"] in (403, *TRY_AGAIN), event, complaint)


def budgets(history, verdict):
    for greed in history.events["greed"]:
        verdict.expect("budgets", greed["pins"] <= PINS_EACH, greed, f"one token held {greed['pins']} pins")
        for refusal in greed["refusals"]:
            verdict.expect("budgets", refusal["retry_after"], greed, "a 429 has no Retry-After")
    for read in history.events["bystander"]:
        complaint = f"a modest token got {read['status']} {read['body']}"
        verdict.expect("budgets", read["status"] in (200, 503, None), read, complaint)


CHECKS = tokens, budgets
