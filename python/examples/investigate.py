"""From "this number looks odd" to "here is its ring, and why".

Run `tidewater demo` in one terminal, and in another, with the URL that it shows:

    TIDEWATER_URL=http://127.0.0.1:7400 python python/examples/investigate.py [NUMBER]

Without a number it takes the top suspect. It changes nothing.
"""

import sys

import tidewater
from tidewater.tables import to_pandas


def investigate(client: tidewater.Client, number: int) -> None:
    why, community = client.reasons(number), client.ring_of(number)
    if why is None or community is None:
        sys.exit(f"{number} has no calls in the graph.")

    print(f"{number} scores {why.score} at superstep {why.superstep}:")
    for reason in why.reasons:
        print(f"  {reason.points:+5}  {reason.text}", *reason.contacts)

    ring = community.ring
    if ring is None or not community.edges:
        print("\nIt is in no ring.")
        return
    print(f"\nIts ring scores {ring.score}: {ring.flagged} of its {ring.size} members are flagged.\n")
    members = to_pandas(community.members).set_index("id")[["score", "flagged"]]
    calls_made = to_pandas(community.edges).groupby("src")["weight"].sum()
    print(members.assign(calls_to_members=calls_made.reindex(members.index, fill_value=0)).to_string())


if __name__ == "__main__":
    with tidewater.Client() as client:
        numbers = [int(text) for text in sys.argv[1:]] or [suspect.id for suspect in client.suspects(1).suspects]
        if not numbers:
            sys.exit("Nobody is under suspicion. Flag some known fraud first.")
        investigate(client, numbers[0])
