"""Calls a Skald application. Generate its types with `python -m skald_client.generate`."""

from ._call import Call, Handler
from ._client import Client
from ._errors import Refusal, SkaldError, UnreadableAnswer
from ._feed import Change, Ended, FeedPage
from ._lookup import Range, Totals
from ._operations import ObjectType, Saga, Signal, SignalValue, Start
from ._records import IndexPage, JournalEntry, JournalPage, SagaStatus
from ._watch import Watched

__all__ = [
    "Call",
    "Change",
    "Client",
    "Ended",
    "FeedPage",
    "Handler",
    "IndexPage",
    "JournalEntry",
    "JournalPage",
    "ObjectType",
    "Range",
    "Refusal",
    "Saga",
    "SagaStatus",
    "Signal",
    "SignalValue",
    "SkaldError",
    "Start",
    "Totals",
    "UnreadableAnswer",
    "Watched",
]
