"""What a child must not inherit through a fork."""

import os
from collections.abc import Callable
from typing import Generic, TypeVar

_T = TypeVar("_T")


class PerProcess(Generic[_T]):
    """A value of which each process makes its own.

    Processes that shared a connection would read each other's answers. A lock may have been held, at the moment of the
    fork, by a thread that the child does not have.
    """

    def __init__(self, make: Callable[[], _T]) -> None:
        self._make = make
        self._values: dict[int, _T] = {}

    def get(self) -> _T:
        process = os.getpid()
        if process not in self._values:
            # Of several threads, one wins. An ancestor's value goes, since its id may come round again.
            self._values.setdefault(process, self._make())
            for ancestor in set(self._values) - {process}:
                self._values.pop(ancestor, None)
        return self._values[process]
