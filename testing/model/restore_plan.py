#!/usr/bin/env python3
"""Random search over repeated restores, overrides of the restart rule and the witnesses' logs.

Usage: restore_plan.py [SEED_COUNT]. The rules must hold for every seed, and each flaw must fail.

A commit group is one process, so Raft is assumed correct. Each message is one atomic step, and a
replaced group may continue to run. Backups stand for the archive too. Sites are not modeled.
"""
import random
import sys

FLAWS = {
    "delete_conflicts": "a witness deletes the entries that conflict with a lineage",
    "never_set_aside": "a restore continues the highest generation, even an empty one",
    "set_aside_commits": "a generation that has committed is set aside for a longer log",
    "set_aside_confirmed": "the generation of a confirmed gap is set aside",
    "ignore_backups": "a restore reads only the named backup",
    "trust_backup": "a backup beyond the log is used, whatever an override has lost",
    "trust_lineage": "logs of one branch are not compared, although an override may split it",
    "generation_from_promises": "the new generation only exceeds the witnesses' promises",
}
COMMIT_KINDS = ("write", "confirm", "override")


class Violation(Exception):
    """args[0] is the name of the check that failed."""


def check_invariant(condition, name):
    if not condition:
        raise Violation(name)


class Entry:
    """One log entry with its prefix. An override raises `generation`, but not `branch`."""

    def __init__(self, parent, kind, branch=None, generation=None):
        self.prefix = (parent.prefix if parent else ()) + (self,)
        self.kind, self.index = kind, len(self.prefix) - 1
        self.branch = parent.branch if branch is None else branch
        self.generation = parent.generation if generation is None else generation
        self.position = (self.branch, self.index)

    def contains(self, other):
        return other.index <= self.index and self.prefix[other.index] is other

    def find_common_index(self, other):
        """Uses only the lineages, as the protocol does."""
        return max(own.index for own, foreign in zip(self.prefix, other.prefix) if own.branch == foreign.branch)

    def has_commit_after(self, index):
        return any(entry.kind in COMMIT_KINDS for entry in self.prefix[index + 1:])

    def list_binding_commits(self):
        """For the checks: the commits apart from those in the generation of an unconfirmed gap."""
        commits, binding_count = [], None
        for entry in self.prefix:
            if entry.kind == "gap" and binding_count is None:
                binding_count = len(commits)
            elif entry.kind == "confirm":
                binding_count = None
            if entry.kind in COMMIT_KINDS:
                commits.append(entry)
        return commits[:binding_count]


class Witness:
    def __init__(self, root):
        self.promise, self.end, self.set_aside = 0, root, []
        self.stored_ends = []  # Read only by the checks.


class Group:
    def __init__(self, start):
        self.start, self.end, self.executed = start, start, start
        self.acknowledged, self.is_fenced = {}, False


class Fleet:
    def __init__(self, seed, flaw):
        self.random, self.flaw = random.Random(seed), flaw
        self.may_suspend = seed % 2 == 1
        root = Entry(None, "start", 0, 0)
        self.groups, self.backups = [Group(root)], [root]
        self.witnesses = [Witness(root) for _ in range(3)]
        self.protected_commits = set()

    def append_entry(self, group):
        group.end = Entry(group.end, self.random.choice(("write", "write", "raft", "confirm")))

    def store_log(self, witness, end, target):
        """Joins with the lineage of `end`, and appends through `target`. Returns whether it acknowledges."""
        if end.branch < witness.promise:
            return False
        witness.promise = end.branch
        common_index = witness.end.find_common_index(end)
        if witness.end.branch != end.branch and common_index < witness.end.index:
            if self.flaw != "delete_conflicts":
                witness.set_aside.append(witness.end)
            witness.end = witness.end.prefix[common_index]
        if not end.contains(witness.end):
            return False
        witness.end = max(witness.end, target, key=lambda entry: entry.index)
        witness.stored_ends.append(witness.end)
        return True

    def replicate_log(self, group):
        witness = self.random.choice(self.witnesses)
        if not group.is_fenced:
            group.is_fenced = not self.store_log(witness, group.end, group.end)
        if not group.is_fenced:
            group.acknowledged[witness] = group.end.index

    def execute_log(self, group):
        indexes = sorted(group.acknowledged.values())
        if len(indexes) >= 2 and indexes[-2] >= group.executed.index:
            group.executed = group.end.prefix[indexes[-2]]
            self.protected_commits.update(group.executed.list_binding_commits())

    def execute_unprotected(self, group):
        if self.may_suspend and not group.is_fenced:
            group.executed = group.end

    def take_backup(self, group):
        self.backups.append(group.executed)

    def override_restart_rule(self, group):
        """The group continues from an old disk. A second override could repeat its generation."""
        if all(entry.kind != "override" for entry in group.end.prefix[group.start.index:]):
            group.executed = self.random.choice(group.end.prefix[group.start.index:])
            group.end = Entry(group.executed, "override", generation=group.executed.generation + 1)
            group.acknowledged = {}

    def list_bases(self, log):
        """Returns `log`, and what remains of it without each further provisional generation."""
        bases = [log]
        while bases[-1].branch > 0:
            entries = [entry for entry in bases[-1].prefix if entry.branch == bases[-1].branch]
            kinds = {entry.kind for entry in entries}
            if "gap" in kinds:
                is_final = "confirm" in kinds and self.flaw != "set_aside_confirmed"
            else:
                is_final = bases[-1].has_commit_after(entries[0].index) and self.flaw != "set_aside_commits"
            if is_final or self.flaw == "never_set_aside":
                break
            bases.append(entries[0].prefix[-2])
        return bases

    def plan_restore(self, witnesses, backup):
        """Returns the entry that the new generation follows and whether it has a gap, or None for a refusal."""
        logs = [log for witness in witnesses for log in [witness.end, *witness.set_aside]]
        for first in logs if self.flaw != "trust_lineage" else ():
            for second in logs:
                index = first.find_common_index(second)
                if first.prefix[index] is not second.prefix[index]:
                    return None
        highest = max(logs, key=lambda log: log.position)
        end = self.list_bases(highest)[-1]
        for log in sorted(logs, key=lambda log: log.position, reverse=True):
            candidate = self.list_bases(log)[-1]
            index = candidate.find_common_index(end)
            if candidate.has_commit_after(index) and not end.has_commit_after(index):
                end = candidate
        witnessed = end
        base = self.list_bases(backup)[-1]
        if not end.contains(base):
            if not (base.contains(end) or (self.flaw == "trust_backup" and base.position > end.position)):
                return None
            end = base
        for newer in self.backups if self.flaw != "ignore_backups" else ():
            newer = self.list_bases(newer)[-1]
            index = sum(end.contains(entry) for entry in newer.prefix) - 1
            if newer.has_commit_after(index) and not end.has_commit_after(index):
                end = newer
        has_gap = end is not witnessed or any(entry.kind == "gap" for entry in highest.prefix[end.index + 1:])
        if highest.contains(end) and not highest.has_commit_after(end.index):
            end = highest
        if base is not backup and not end.contains(backup):  # A state cannot go back.
            if not highest.contains(end) or not (highest.contains(backup) or backup.contains(highest)):
                return None
            end = max(highest, backup, key=lambda entry: entry.index)
        return end, has_gap

    def restore_group(self, _group):
        witnesses = self.random.sample(self.witnesses, self.random.choice((2, 2, 3)))
        plan = self.plan_restore(witnesses, self.random.choice((self.backups[0], self.random.choice(self.backups))))
        if plan is None:
            return
        end, has_gap = plan
        generation = 1 + max(witness.promise for witness in witnesses)
        if self.flaw != "generation_from_promises":
            generation = max(generation, 1 + max(entry.generation for entry in self.backups + [end]))
        self.check_plan(witnesses, end, generation)
        for witness in witnesses:
            witness.promise = generation
        kind = "gap" if has_gap or self.random.random() < 0.2 else "start"  # A site may show a gap too.
        start = Entry(end, kind, generation, generation)
        is_interrupted = self.random.random() < 0.3
        targets = [self.random.choice(start.prefix) if is_interrupted else start for _ in witnesses]
        results = [self.store_log(witness, start, target) for witness, target in zip(witnesses, targets)]
        if not is_interrupted and sum(results) >= 2:
            self.protected_commits.update(start.list_binding_commits())
            self.groups = self.groups[-1:] + [Group(start)]

    def check_plan(self, witnesses, end, generation):
        commits = end.list_binding_commits()
        check_invariant(self.protected_commits <= set(commits), "CommitIsDurable")
        for source in self.backups + [stored for witness in witnesses for stored in witness.stored_ends]:
            held = source.list_binding_commits()
            check_invariant(len(held) <= len(commits) or held[:len(commits)] != commits, "EvidenceIsKept")
        check_invariant(all(entry.generation < generation for entry in self.backups + [end]), "GenerationIsNew")

    def run_schedule(self):
        weights = {self.append_entry: 4, self.replicate_log: 6, self.execute_log: 3, self.execute_unprotected: 1,
                   self.take_backup: 1, self.override_restart_rule: 0.4, self.restore_group: 3}
        scaled = [weight * self.random.choice((0.2, 1, 3)) for weight in weights.values()]
        for step in self.random.choices(list(weights), scaled, k=self.random.randint(10, 60)):
            step(self.random.choice(self.groups + self.groups[-1:]))


def find_violation(seed_count, flaw):
    for seed in range(seed_count):
        try:
            Fleet(seed, flaw).run_schedule()
        except Violation as violation:
            return f"seed {seed} violates {violation.args[0]}"
    return None


def main(seed_count="20000"):
    unexpected_count = 0
    for flaw in (None, *FLAWS):
        violation = find_violation(int(seed_count), flaw)
        unexpected_count += (violation is None) != (flaw is None)
        print(f"{flaw or 'restore plan':28} {violation or 'holds'}", flush=True)
    return int(unexpected_count > 0)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
