"""What reads are answered with. The terms are those of docs/reference/scoring.md."""

from typing import Any

from msgspec import Struct


class Stamp(Struct, frozen=True):
    """The completed superstep that an answer comes from, and the last position of the log that it includes."""

    superstep: int
    cutoff: int


class Rows(Stamp, frozen=True):
    """A query's answer. A value is a number, a boolean, a text, or None for an empty result.

    `complete` is false if it may depend on what a cap has left out. If it shows the times of edges or links, each is
    less than `time_resolution_s` early.
    """

    stream_time: int
    columns: list[str]
    rows: list[list[Any]]
    complete: bool = True
    time_resolution_s: int | None = None


class Health(Struct, frozen=True):
    """Whether results are keeping up. `state` is "running" if so, and docs/operating/monitoring.md lists the others."""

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
    shadow: bool
    disputed: bool
    agreed_cutoff: int | None
    health: Health
    epoch: int
    worker_count: int
    superstep: int
    cutoff: int


class SwitchedOff(Struct, frozen=True):
    """Why a program is switched off. The cause is `panic`, `misfit`, `stall` or `order`."""

    cause: str
    reason: str


class Program(Struct, frozen=True):
    """One of the programs that a cluster runs. While it is switched off, reads of it are refused with 409."""

    name: str
    parameters: dict[str, str]
    columns: list[str]
    converged: bool
    switched_off: SwitchedOff | None


class WindowEnd(Struct, frozen=True):
    """Where the window ends. A call is refused if it is dated after that, or would have left the window by then."""

    until: int
    is_now: bool
    lead_s: int
    has_calls: bool
    take_old_calls: bool


class WaitingCalls(Struct, frozen=True):
    """Calls that an earlier release acknowledged, and that are too far ahead to count yet. Times are Unix seconds."""

    count: int
    earliest: int
    latest: int


class Zone(Struct, frozen=True):
    """A zone, and what its loss would cost. The nodes that have no zone count as one with no name."""

    zone: str | None
    harms: list[str]
    unjudged: list[str] = []


class Status(Stamp, frozen=True):
    """The state of the cluster."""

    cluster: str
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
    replicas_warning: str | None
    zones: list[Zone]
    differences: int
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
    window_end: WindowEnd | None
    stream_time: int
    stream_time_advanced: bool
    waiting_calls: WaitingCalls | None
    position_before_leap: int | None
    region: str | None
    present: int | None
    wrong_clocks: list[WrongClock]
    programs: list[Program]


class Written(Struct, frozen=True):
    """Where a write is in the log, and how many of its updates were skipped because their ids had been used.

    That count takes in a batch that the client has sent again itself, because an answer was lost.
    """

    position: int
    repeats: int
    late: int = 0
    """How many of its calls were known to have left the window already, and so had no effect."""
    early: int = 0
    """Always 0, since no call waits any more. One that is dated after the window's end is refused."""
    imported: int = 0
    """How many of its new calls were dated within the span of an imported file, and so skipped or counted as asked."""
    too_late_for_rules: int = 0
    """How many of its calls count in the window, but ended too long ago for any rule on `recent` to see them."""
    forgotten: int = 0
    """How many of its calls had no effect, since they are dated before one of their numbers was forgotten."""


class Source(Struct, frozen=True):
    """A source: the name of the token that owns it, which of its ids are used, and how many updates repeated one."""

    source: str
    owner: str | None
    lowest_open: int | None
    highest: int | None
    gaps: int
    repeats: int


class Subscriber(Stamp, frozen=True, kw_only=True):
    """One subscriber's community, and its score from 0 to 1000. Only `fraud` gives a risk.

    `scored` is False for a hub under a model that does not score hubs. Its score is then 0, and says nothing.
    """

    id: int
    community: int
    risk: int | None = None
    score: int
    converged: bool = True
    scored: bool = True


class Screening(Stamp, frozen=True, kw_only=True):
    """A number's score, which is 0 if the graph does not have it. `scored` is as a subscriber's."""

    id: int
    score: int
    scored: bool = True


class Ring(Struct, frozen=True):
    """A suspicious community. `flagged` is a count."""

    label: int
    score: int
    size: int
    flagged: int


class Rings(Stamp, frozen=True):
    """The head of the ring list, best first."""

    rings: list[Ring]


class Profile(Struct, frozen=True, kw_only=True):
    """What a score says of one subscriber. Only `fraud` gives a risk."""

    id: int
    community: int
    risk: int | None = None
    score: int
    flagged: bool
    cleared: bool = False
    converged: bool = True
    scored: bool = True


class Found(Stamp, frozen=True):
    """Many subscribers, and the ids of those with no calls and no flag, of which some may be `cleared`."""

    subscribers: list[Profile]
    missing: list[int]
    cleared: list[int] = []


class Suspects(Stamp, frozen=True):
    """The unflagged subscribers with the highest scores."""

    suspects: list[Profile]


class ReviewItem(Profile, frozen=True, kw_only=True):
    """One subscriber to review. `part` is `top`, `doubtful` or `alert`, and `callers` are among its `contacts`."""

    part: str
    contacts: int
    callers: int
    mass_caller: bool


class Review(Stamp, frozen=True):
    """A queue in which the three parts take turns."""

    queue: list[ReviewItem]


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
    time_resolution_s: int
    """The latest call was at `last_call`, or less than so many seconds later."""


class RingParts(Struct, frozen=True, kw_only=True):
    """A ring's score. That of `fraud` is `evidence * cohesion // 1000`, and only `fraud` gives those parts."""

    score: int
    evidence: int | None = None
    cohesion: int | None = None
    size: int
    flagged: int
    inside: int | None = None
    total: int | None = None


class Edge(Struct, frozen=True):
    """The calls from one subscriber to another. The latest was less than `time_resolution_s` after `time`."""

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
    time_resolution_s: int


class Contributor(Contact, frozen=True):
    """A contact, and the `points` that it adds to a score."""

    strength: int
    exposure: int
    points: float


class Reason(Struct, frozen=True):
    """One thing that bears on a score: the facts in a sentence, their points, and the contacts that they are about."""

    text: str
    points: int
    contacts: list[int]


class Reasons(Stamp, frozen=True):
    """Why any score is what it is. What counted most, for or against, comes first."""

    score: int
    reasons: list[Reason]
    scored: bool = True


class Explanation(Subscriber, frozen=True):
    """The parts of a score of `fraud`: `score == min(1000, risk + ring_share)`."""

    risk: int
    flagged: bool
    exposure: int
    ring_share: int
    ring: RingParts | None
    inside: int
    total: int
    degree: int
    live_ties: int
    contributors: list[Contributor]
    time_resolution_s: int


class Mark(Struct, frozen=True):
    """A flag or a clearance: the name of the token that set it, when in Unix seconds, and why, as far as is known."""

    state: str
    set_by: str | None
    set_at: int | None
    reason: str | None


class Marked(Stamp, frozen=True):
    """A number's mark, which is None if it is neither flagged nor cleared."""

    id: int
    mark: Mark | None


class MemberReasons(Struct, frozen=True):
    """Why a member of a ring has its score."""

    score: int
    reasons: list[Reason]


class Member(Profile, frozen=True):
    """A member of a ring. Its `explanation` is None where that would take too much of the graph."""

    explanation: MemberReasons | None
    mark: Mark | None = None


class Evidence(Stamp, frozen=True):
    """A community's members, the calls among them and the reasons for their scores, all of one superstep."""

    cluster: str
    program: str
    model: str | None
    window_s: int | None
    exported_at: int
    exported_by: str | None
    label: int
    ring: RingParts | None
    members: list[Member]
    truncated: bool
    edges: list[Edge]
    time_resolution_s: int
    time_note: str
