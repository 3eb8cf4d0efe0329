"""A client for Tidewater that retries safely, fails over between gateways and never reads backwards."""

from .alerts import Alert, Alerts, Delayed, Event, Gap, Progress
from .answers import (
    Community,
    Contact,
    Contacts,
    Contributor,
    Edge,
    Explanation,
    Found,
    Health,
    Profile,
    Ring,
    RingParts,
    Rings,
    Stamp,
    Status,
    Subscriber,
    Suspects,
)
from .client import Client
from .errors import Refused, TidewaterError, Unreachable
from .updates import Expire, Flag, Insert, Unflag, Update

__all__ = [
    "Alert",
    "Alerts",
    "Client",
    "Community",
    "Contact",
    "Contacts",
    "Contributor",
    "Delayed",
    "Edge",
    "Event",
    "Expire",
    "Explanation",
    "Flag",
    "Found",
    "Gap",
    "Health",
    "Insert",
    "Profile",
    "Progress",
    "Refused",
    "Ring",
    "RingParts",
    "Rings",
    "Stamp",
    "Status",
    "Subscriber",
    "Suspects",
    "TidewaterError",
    "Unflag",
    "Unreachable",
    "Update",
]
