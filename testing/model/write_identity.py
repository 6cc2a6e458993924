"""Checks write identity exhaustively: one session per opening of an outbox, links and skips.

Usage: python3 write_identity.py [VARIANT...]. MAX_WRITES and MAX_OPENINGS set the bounds.

Rule. Each write names its predecessor, which a site must hold unless the outbox has its verdict.
High-water marks are per session. An outbox skips a refused write: it drops the write, and the
successor names the skipped id and the write before it. The commit group keeps every sequence that
a mark passes over open, runs a late copy of it once, and lists that as an exception. A dependency
that is open, or whose outcome has left the window, gives dependency_unknown. `expired` is final.

Safety. No write runs twice, is taken for a duplicate without having run, or runs after a write
that skipped it without being listed. No write runs before its predecessor. `requires` never reads
a wrong outcome.

Liveness. From every state, all outboxes can drain although the devices reach only site B, which
refuses one write.

Left out. A site is one log, which can be lost. There is one principal, clients read verdicts
directly, and both uplinks return. An outbox may skip any refused write, even one that another site
acknowledged, which includes every choice that the client libraries make.
"""

from __future__ import annotations

import os
import sys
from collections.abc import Iterator
from typing import NamedTuple, TypeVar

COMPLETE_RULE = "complete"
VARIANTS = {
    COMPLETE_RULE: "write identity",
    "inherit_mark": "  with marks inherited through links",
    "no_gap_check": "  without the gap check on links",
    "unguarded_window": "  without dependency_unknown",
    "skip_closes": "  with skipped sequences closed",
    "skip_not_sent": "  without the skip field",
    "stays_open": "  with late copies left open",
    "renumber": "  with new ids behind a refusal",
    "no_skip": "  without skipping",
    "expired_not_final": "  with expired writes kept pending",
}
MAX_WRITES = int(os.environ.get("MAX_WRITES", "3"))
MAX_OPENINGS = int(os.environ.get("MAX_OPENINGS", "1"))  # Reopenings and copies.
# These fail only after a complete search, and two writes suffice.
LIVENESS_VARIANTS = ("no_skip", "expired_not_final")
LIVENESS_VARIANT_WRITES = 2
WINDOW_SIZE = 1  # Outcomes kept per session; 1,024 in production.
SITE_NAMES = "AB"
REACHABLE_SITE = 1

Item = TypeVar("Item")


class Write(NamedTuple):
    """Writes are named by their index in State.writes, and sessions by their first write."""

    session: int
    sequence: int
    requires: int | None
    kind: str  # valid, conflict or site_a_only


class Link(NamedTuple):
    previous: int | None = None
    skipped: tuple[int, ...] = ()


class Copy(NamedTuple):
    write_index: int
    link: Link
    is_renumbered: bool = False


class Outbox(NamedTuple):
    session: int | None = None
    last_sequence: int = 0
    next_link: Link = Link()
    pending: tuple[Copy, ...] = ()


class State(NamedTuple):
    writes: tuple[Write, ...] = ()
    outboxes: tuple[Outbox, ...] = (Outbox(),)
    tails: tuple[tuple[Copy, ...], ...] = ((), ())
    verdicts: tuple[str | None, ...] = ()
    marks: tuple[int, ...] = ()
    open_ids: frozenset[tuple[int, int]] = frozenset()
    # History variable: the writes that an executed copy skipped.
    overtaken: frozenset[int] = frozenset()
    expired: frozenset[int] = frozenset()
    opening_count: int = 0
    violation: str | None = None


class Step(NamedTuple):
    label: str
    is_progress: bool
    state: State


def replace_item(items: tuple[Item, ...], index: int, value: Item) -> tuple[Item, ...]:
    return items[:index] + (value,) + items[index + 1 :]


def advance_mark(state: State, write: Write, variant: str) -> State:
    """Advances the session's mark to the write, and opens the sequences through it."""
    mark = state.marks[write.session]
    opened = {(write.session, sequence) for sequence in range(mark + 1, write.sequence + 1)}
    return state._replace(
        marks=replace_item(state.marks, write.session, max(mark, write.sequence)),
        open_ids=state.open_ids if variant == "skip_closes" else state.open_ids | opened,
    )


def is_undecided(state: State, write: Write) -> bool:
    is_open = (write.session, write.sequence) in state.open_ids
    return is_open or write.sequence > state.marks[write.session]


def read_dependency(state: State, index: int, variant: str) -> str | None:
    """Returns the outcome that the session's window gives, or None for dependency_unknown."""
    required = state.writes[index]
    is_evicted = state.marks[required.session] - required.sequence >= WINDOW_SIZE
    if (is_evicted or is_undecided(state, required)) and variant != "unguarded_window":
        return None
    window = {
        write.sequence % WINDOW_SIZE: verdict
        for write, verdict in zip(state.writes, state.verdicts)
        if verdict and write.session == required.session
    }
    return window.get(required.sequence % WINDOW_SIZE, "rejected")


def execute_copy(state: State, copy: Copy, variant: str) -> State:
    index, (previous, skipped) = copy.write_index, copy.link
    write = state.writes[index]
    is_duplicate = not copy.is_renumbered and not is_undecided(state, write)
    if variant == "inherit_mark" and state.marks[write.session] == 0 and previous is not None:
        is_duplicate = write.sequence <= state.marks[state.writes[previous].session]
    if is_duplicate != bool(state.verdicts[index]):
        problem = "is taken for a duplicate, but never ran" if is_duplicate else "runs twice"
        return state._replace(violation=f"w{index} {problem}")
    if is_duplicate:
        return state
    if previous is not None and not state.verdicts[previous]:
        return state._replace(violation=f"w{index} runs before its predecessor w{previous}")
    if index in state.overtaken and (write.session, write.sequence) not in state.open_ids:
        return state._replace(violation=f"w{index} runs after it was skipped, and is not listed")
    verdict = "rejected" if write.kind == "conflict" else "committed"
    if write.requires is not None:
        outcome = read_dependency(state, write.requires, variant)
        if outcome not in (None, state.verdicts[write.requires]):
            return state._replace(violation=f"w{index} reads the wrong outcome {outcome}")
        verdict = verdict if outcome == "committed" else "rejected"
    for passed in (() if variant == "skip_not_sent" else skipped) + (index,):
        state = advance_mark(state, state.writes[passed], variant)
    closed = {(write.session, write.sequence)}
    stays_open = variant == "stays_open" and index in state.overtaken
    return state._replace(
        verdicts=replace_item(state.verdicts, index, verdict),
        open_ids=state.open_ids if stays_open else state.open_ids - closed,
        overtaken=state.overtaken | set(skipped),
    )


def skip_write(outbox: Outbox, position: int, variant: str) -> Outbox:
    """Drops a pending write, and gives its link to its successor."""
    refused, later = outbox.pending[position], outbox.pending[position + 1 :]
    link = Link(refused.link.previous, refused.link.skipped + (refused.write_index,))
    if not later:
        return outbox._replace(pending=outbox.pending[:position], next_link=link)
    successor = Copy(later[0].write_index, link, variant == "renumber")
    return outbox._replace(pending=outbox.pending[:position] + (successor,) + later[1:])


def replace_outbox(state: State, number: int, outbox: Outbox) -> State:
    return state._replace(outboxes=replace_item(state.outboxes, number, outbox))


def list_application_steps(state: State, number: int) -> Iterator[Step]:
    outbox, index = state.outboxes[number], len(state.writes)
    if index < (LIVENESS_VARIANT_WRITES if variant in LIVENESS_VARIANTS else MAX_WRITES):
        session = index if outbox.session is None else outbox.session
        choices: list[tuple[int | None, str]] = [(None, "valid")]
        choices += [(copy.write_index, "valid") for copy in outbox.pending[-1:]]
        if all(write.kind == "valid" for write in state.writes):
            choices += [(None, "conflict"), (None, "site_a_only")]
        pending = outbox.pending + (Copy(index, outbox.next_link),)
        stored = Outbox(session, outbox.last_sequence + 1, Link(index), pending)
        for requires, kind in choices:
            write = Write(session, stored.last_sequence, requires, kind)
            successor = replace_outbox(state, number, stored)._replace(
                writes=state.writes + (write,),
                verdicts=state.verdicts + (None,),
                marks=state.marks + (0,),
            )
            yield Step(f"outbox {number} stores w{index} = {write}", False, successor)
    if state.opening_count < MAX_OPENINGS:
        base = state._replace(opening_count=state.opening_count + 1)
        opened = outbox._replace(session=None)
        yield Step(f"outbox {number} is reopened", False, replace_outbox(base, number, opened))
        if len(state.outboxes) == 1:
            yield Step("outbox 0 is copied", False, base._replace(outboxes=(outbox, opened)))


def list_sender_steps(state: State, number: int, variant: str) -> Iterator[Step]:
    outbox = state.outboxes[number]
    for position, copy in enumerate(outbox.pending):
        index = copy.write_index
        write = state.writes[index]
        if position == 0 and state.verdicts[index] and index not in state.expired:
            successor = replace_outbox(state, number, outbox._replace(pending=outbox.pending[1:]))
            yield Step(f"outbox {number} gets the verdict of w{index}", True, successor)
        for site, tail in enumerate(state.tails):
            label = f"outbox {number} sends w{index} to {SITE_NAMES[site]}"
            has_gap = position > 0 and all(held.write_index != copy.link.previous for held in tail)
            if has_gap and not (variant == "no_gap_check" and write.session == index):
                continue
            if write.kind == "site_a_only" and site == REACHABLE_SITE:
                if variant != "no_skip":
                    successor = replace_outbox(state, number, skip_write(outbox, position, variant))
                    yield Step(label + ": refused and skipped", True, successor)
            elif all(held.write_index != index for held in tail):
                successor = state._replace(tails=replace_item(state.tails, site, tail + (copy,)))
                yield Step(label + ": acknowledged", site == REACHABLE_SITE, successor)


def list_steps(state: State, variant: str) -> Iterator[Step]:
    for number in range(len(state.outboxes)):
        yield from list_application_steps(state, number)
        yield from list_sender_steps(state, number, variant)
    for site, tail in enumerate(state.tails):
        if tail:
            uploaded = state._replace(tails=replace_item(state.tails, site, tail[1:]))
            label = f"{SITE_NAMES[site]} uploads w{tail[0].write_index}"
            yield Step(label, True, execute_copy(uploaded, tail[0], variant))
            lost = state._replace(tails=replace_item(state.tails, site, ()))
            yield Step(f"{SITE_NAMES[site]} loses its single_disk writes", False, lost)
    decided = frozenset(index for index, verdict in enumerate(state.verdicts) if verdict)
    if variant == "expired_not_final" and decided and not state.expired:
        yield Step("the stored verdicts expire", False, state._replace(expired=decided))


def is_drained(state: State) -> bool:
    return not any(state.tails) and not any(outbox.pending for outbox in state.outboxes)


def find_counterexample(variant: str) -> tuple[int, list[str]]:
    """Returns the number of states visited, and a schedule that breaks a property, if any."""
    states, indexes = [State()], {State(): 0}
    parents: list[tuple[int, str]] = [(0, "")]
    progress_sources: list[list[int]] = [[]]

    def build_schedule(index: int, violation: str) -> tuple[int, list[str]]:
        labels = [violation]
        while index:
            index, label = parents[index]
            labels.append(label)
        return len(states), labels[::-1]

    for index, state in enumerate(states):
        if state.violation:
            return build_schedule(index, state.violation)
        for step in list_steps(state, variant):
            if step.state not in indexes:
                indexes[step.state] = len(states)
                states.append(step.state)
                parents.append((index, sys.intern(step.label)))
                progress_sources.append([])
            if step.is_progress:
                progress_sources[indexes[step.state]].append(index)
    queue = [index for index, state in enumerate(states) if is_drained(state)]
    live = set(queue)
    for index in queue:
        queue.extend(sources := set(progress_sources[index]) - live)
        live |= sources
    for index in range(len(states)):
        if index not in live:
            return build_schedule(index, "the outboxes can never drain")
    return len(states), []


def check_variants(names: list[str]) -> None:
    """Exits with an error unless the complete rule holds and each weakened variant fails."""
    for name in names or VARIANTS:
        if name not in VARIANTS:
            sys.exit(f"variant {name!r} is not one of {list(VARIANTS)}")
        state_count, schedule = find_counterexample(name)
        result = "violated" if schedule else "holds"
        print(f"{VARIANTS[name]:<44} {result:<9} {state_count:>10} states", flush=True)
        is_expected = bool(schedule) == (name != COMPLETE_RULE)
        if names or not is_expected:
            print("".join(f"    {label}\n" for label in schedule), end="")
        if not is_expected:
            sys.exit(f"variant {name!r} has the unexpected result: {result}")


if __name__ == "__main__":
    check_variants(sys.argv[1:])
