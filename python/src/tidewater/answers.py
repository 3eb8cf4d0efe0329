"""What reads are answered with. The terms are those of docs/scoring.md."""

from msgspec import Struct


class Stamp(Struct, frozen=True):
    """The completed superstep that an answer comes from, and the last position of the log that it includes."""

    superstep: int
    cutoff: int


class Health(Struct, frozen=True):
    """Whether results are keeping up. `state` is "running" if so, and docs/operations.md lists the others."""

    state: str
    detail: str


class WrongClock(Struct, frozen=True):
    """A node whose clock is ahead of the others' by so many seconds, or behind if that is negative."""

    node: str
    ahead_s: int


class Replica(Struct, frozen=True):
    """One whole set of workers. It is in step if it could carry the cluster alone."""

    replica: int
    in_step: bool
    health: Health
    epoch: int
    worker_count: int
    superstep: int
    cutoff: int


class Status(Stamp, frozen=True):
    """The state of the cluster."""

    health: Health
    behind_ms: int
    vertices: int
    edges: int
    cut: float
    imbalance: float
    moves: int
    repeats: int
    sources: int
    gaps: int
    bytes_sent: int
    replica: int
    replicas: list[Replica]
    epoch: int
    worker_count: int
    resident_bytes: int
    memory_full: bool
    checkpoints_failing: bool
    halted: str | None
    left_out: dict[str, str]
    sick_at_work: dict[str, str]
    window_s: int | None
    stream_time: int
    stream_time_advanced: bool
    present: int | None
    wrong_clocks: list[WrongClock]


class Written(Struct, frozen=True):
    """Where a write is in the log, and how many of its updates were skipped because their ids had been used.

    That count takes in the client's own retries, and whatever others repeated under the same source meanwhile.
    """

    position: int
    repeats: int


class Source(Struct, frozen=True):
    """A source: the name of the token that owns it, which of its ids are used, and how many updates repeated one."""

    source: str
    owner: str | None
    lowest_open: int | None
    highest: int | None
    gaps: int
    repeats: int


class Subscriber(Stamp, frozen=True):
    """One subscriber's community, and its risk and score from 0 to 1000."""

    id: int
    community: int
    risk: int
    score: int


class Ring(Struct, frozen=True):
    """A community with known fraud in it. `flagged` is a count."""

    label: int
    score: int
    size: int
    flagged: int


class Rings(Stamp, frozen=True):
    """The head of the ring list, best first."""

    rings: list[Ring]


class Profile(Struct, frozen=True):
    """All that the fraud program says of one subscriber."""

    id: int
    community: int
    risk: int
    score: int
    flagged: bool


class Found(Stamp, frozen=True):
    """Many subscribers, and the ids of those with no calls and no flag."""

    subscribers: list[Profile]
    missing: list[int]


class Suspects(Stamp, frozen=True):
    """The unflagged subscribers with the highest scores."""

    suspects: list[Profile]


class Contact(Profile, frozen=True):
    """Someone whom a subscriber has called, or been called by."""

    calls_made: int
    calls_received: int
    last_call: int


class Contacts(Stamp, frozen=True):
    """A page of contacts, by number. The next page starts at `next`, which is None on the last."""

    degree: int
    contacts: list[Contact]
    next: int | None


class RingParts(Struct, frozen=True):
    """A ring's score, `evidence * cohesion // 1000`, and what those are made of."""

    score: int
    evidence: int
    cohesion: int
    size: int
    flagged: int
    inside: int
    total: int


class Edge(Struct, frozen=True):
    """The calls from one subscriber to another."""

    src: int
    dst: int
    weight: int
    time: int


class Community(Stamp, frozen=True):
    """A community's members, highest score first, and the calls among them. `ring` is None if it scores 0."""

    label: int
    ring: RingParts | None
    members: list[Profile]
    truncated: bool
    edges: list[Edge]


class Contributor(Contact, frozen=True):
    """A contact, and the `points` that it adds to a score."""

    strength: int
    exposure: int
    points: float


class Explanation(Subscriber, frozen=True):
    """Why a score is what it is: `score == min(1000, risk + ring_share)`."""

    flagged: bool
    exposure: int
    ring_share: int
    ring: RingParts | None
    inside: int
    total: int
    degree: int
    live_ties: int
    contributors: list[Contributor]
