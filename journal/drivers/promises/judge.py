"""Judges a record, and then spoils it in many ways to show that each check can fail."""

import bisect
import collections
import glob
import json
import random

WRONG, ERROR = "WRONG ANSWER", "ERROR OR FLAG"
IN_PLACE = ("fresh", "patched", "ranks")  # a read that meets a change may see a part of it
UNORDERED = (*IN_PLACE, "shared")


def read(record):
    def lines(pattern):
        for path in glob.glob(f"{record}/{pattern}"):
            with open(path) as file:
                yield from map(json.loads, file)

    return sorted(lines("calls-*.jsonl"), key=lambda call: call["t0"]), list(lines("events.jsonl"))


def family(call):
    return call["key"].split("/")[0]


def ok(call):
    return call["result"] == "ok"


class Judge:
    def __init__(self, calls, events):
        self.events, self.episodes = events, [e for e in events if e["event"] == "episode"]
        self.keys = collections.defaultdict(lambda: collections.defaultdict(list))
        for call in calls:
            self.keys[call["key"]][call["op"]].append(call)

    def met(self, call):
        return [e for e in self.episodes if e["t0"] < call["t1"] and call["t0"] < e["t"]]

    def excuses(self, call):
        return {word for e in self.met(call) for word in e["excused"].get(call["door"], [])}

    def horizon(self, call):
        """What was confirmed before this must show. Only a flag at a door that a fault has cut off moves it back."""
        if call["final"] or call.get("stale") is False or "flags" not in self.excuses(call):
            return call["t0"]
        return min(call["t0"], self.met(call)[0]["t0"])

    def verdicts(self):
        for event in self.events:
            if event["event"] in ("violation", "trouble"):
                yield WRONG, event["what"], event
        for key, ops in list(self.keys.items()):
            yield from self.log(ops) if key.startswith("logs") else self.register(ops)
            yield from self.locks(ops["lock"])
            for call in filter(ok, ops["hold"]):
                if call["value"] != call["want"]:
                    yield WRONG, "what may never change did", call
            for call in (call for calls in ops.values() for call in calls):
                yield from self.errors(call, ops)

    def errors(self, call, ops):
        if ok(call) and not call.get("stale") or ok(call) and call["final"]:
            return
        needs = "flags" if ok(call) else "reads" if call["op"] == "see" and not call["key"].endswith("probe") else "writes"
        excuses = self.excuses(call)
        if needs in excuses or "writes" in excuses and family(call) in ("logs", "ranks", "patched"):  # X3552
            return
        # A tree that is thawed under its reader is flagged, and a snapshot that is deleted under its reader is gone.
        ends = self.keys["frozen/tree/probe"]["set"] if family(call) == "frozen" and ok(call) else ops["set"] if ".twinfs-snapshots" in call["key"] else []
        if call["op"] != "see" or not any(c["value"] in ("thawed", "absent") and c["t0"] < call["t1"] and call["t0"] < c["t1"] for c in ends):
            yield WRONG if call["final"] else ERROR, f"{'a flag' if ok(call) else call['result']} from {call['op']}", call

    def register(self, ops):
        changes = [{"value": "absent", "t0": 0, "t1": 0, "result": "ok"}, *ops["set"]]
        begun, confirmed = [c["t0"] for c in changes], [i for i, c in enumerate(changes) if ok(c)]
        ended, shown = [changes[i]["t1"] for i in confirmed], []
        for call in filter(ok, ops["see"]):
            if call["key"].endswith("probe") and "writes" in self.excuses(call):
                continue  # EROFS has another cause
            first, last = confirmed[bisect.bisect(ended, self.horizon(call)) - 1], bisect.bisect(begun, call["t1"])
            whole = family(call) not in IN_PLACE
            fits = [i for i in range(first, last) if changes[i]["value"] == call["value"] and not (whole and changes[i]["result"] == "EROFS")]
            if fits and self.horizon(call) == call["t0"] and not call["stale"] and family(call) not in UNORDERED:
                shown.append((call, fits))
            elif not fits and any(c["value"] == call["value"] for c in changes[:first]):
                yield WRONG, "an older value than was confirmed", (call, changes[first])
            elif not fits and (whole or last - first < 2):
                yield WRONG, "a value that was not there", (call, changes[first:last][:3])
        done, newest, at = sorted(shown, key=lambda seen: seen[0]["t1"]), (0, None), 0
        for call, fits in shown:
            while done[at][0]["t1"] < call["t0"]:
                newest, at = max(newest, (done[at][1][0], done[at][0]), key=lambda pair: pair[0]), at + 1
            if fits[-1] < newest[0]:
                yield WRONG, "an older value than another had seen", (call, newest[1])

    def log(self, ops):
        appends = {call["value"]: call for call in ops["append"]}
        for call in filter(ok, ops["see"]):
            tags, horizon, latest = call["value"], self.horizon(call), 0
            if len(set(tags)) < len(tags) or any(tag not in appends or appends[tag]["t0"] > call["t1"] for tag in tags):
                yield WRONG, "a record is torn, doubled or unknown", call
                continue
            if lost := [a for tag, a in appends.items() if ok(a) and a["t1"] < horizon and tag not in tags]:
                yield WRONG, "a confirmed record is missing", (call, lost[0])
            for append in map(appends.get, tags):
                if ok(append) and append["t1"] < latest:
                    yield WRONG, "records are out of order", (call, append)
                latest = max(latest, append["t0"])

    def locks(self, calls):
        held = sorted((c for c in calls if ok(c) and (c["exclusive"] or not self.excuses(c))), key=lambda call: call["taken"])
        free = {True: 0, False: 0}
        least, unknown = 0, [c["t0"] for c in calls if c["exclusive"] and not ok(c) and "taken" in c]
        counted = 0
        for call in held:
            if call["taken"] < free[call["exclusive"]]:
                yield WRONG, "two held one lock", call
            free = {True: max(free[True], call["given"]), False: call["given"] if call["exclusive"] else free[False]}
            if not least <= call["value"] <= counted + sum(t < call["given"] for t in unknown):
                yield WRONG, "a count under a lock is wrong", (call, least)
            least, counted = max(least, call["value"] + call["exclusive"]), counted + call["exclusive"]
            if call["exclusive"] and call["taken"] - call["t0"] > 5 and not self.met(call):
                yield ERROR, "readers kept a writer out for 5 s", call


def spoils(calls, events):
    """Yields a name, a call, and what to put in it."""
    judge, dice = Judge(calls, events), random.Random(0)
    calm = [c for c in calls if ok(c) and not c.get("stale") and not judge.excuses(c)]
    dice.shuffle(calm)
    tried = set()
    for call in calm:
        ops, lies = judge.keys[call["key"]], {}
        if call["op"] == "see" and family(call) == "logs":
            sure = [a["value"] for a in ops["append"] if ok(a) and a["t1"] < call["t0"] - 2]
            if len(sure) > 8:
                lies = {"lost": [t for t in call["value"] if t != sure[0]], "doubled": call["value"] * 2, "reordered": call["value"][::-1]}
        elif call["op"] == "see" and all(c["t0"] > call["t1"] or ok(c) and c["t1"] < call["t0"] for c in ops["set"][-200:]):
            past = [value for value in ("absent", *(c["value"] for c in ops["set"] if c["t1"] < call["t0"])) if value != call["value"]]
            lies = {"damaged": "torn", **({"old": past[-1]} if past else {})}
        elif call["op"] == "hold":
            lies = {"changed": "open"}
        elif call["op"] == "lock" and call["value"] > 3:
            lies = {"lost count": call["value"] - 2, "doubled count": call["value"] + 1000}
        lies = {name: {"value": value} for name, value in lies.items()}
        if call["op"] == "lock" and call["exclusive"] and (before := [c for c in ops["lock"] if ok(c) and not judge.excuses(c) and c["given"] < call["taken"]]):
            lies["overlap"] = {"taken": max(c["given"] for c in before) - 1e-6}
        if call["op"] == "set":
            lies["error"] = {"result": "EIO"}
        for name, lie in lies.items():
            if (name := f"{family(call)}: {name}{', at a site alone' * call['final']}") not in tried:
                tried.add(name)
                yield name, call, lie


def report(record):
    """Prints the verdict, and returns the exit code."""
    calls, events = read(record)
    judge, kinds = Judge(calls, events), collections.defaultdict(list)
    for grade, what, evidence in judge.verdicts():
        call = evidence[0] if isinstance(evidence, tuple) else evidence
        where = (family(call), *(e["name"] for e in judge.met(call)[-1:])) if "key" in call else ()
        kinds[grade, what, *where].append(evidence)
    for kind, found in sorted(kinds.items()):
        print(*kind, f"{len(found)} times", sep="; ")
        print("   ", json.dumps(found[0])[:1100])
    caught, missed = 0, []
    for name, call, lie in spoils(calls, events):
        mine = [c for c in calls if c["key"] == call["key"]]
        true, false = (len(list(Judge(record, events).verdicts())) for record in (mine, [dict(c, **lie) if c is call else c for c in mine]))
        caught, missed = caught + (false > true), missed + [name] * (false <= true)
    print("calls:", dict(collections.Counter(map(family, calls))))
    print("results:", dict(collections.Counter(c["result"] for c in calls)), "flagged:", sum(bool(c.get("stale")) and not c["final"] for c in calls))
    print("episodes:", *(e["name"] for e in judge.episodes))
    print("notes:", *({k: v for k, v in e.items() if k not in ("t", "wall")} for e in events if e["event"] in ("handed over", "metrics", "atimes", "spool", "seconds until")))
    print("faults that failed:", [(e["args"], e["error"]) for e in events if e["event"] == "lab" and e["error"] and "rot" not in e["args"]])
    count = {grade: sum(len(found) for kind, found in kinds.items() if kind[0] == grade) for grade in (WRONG, ERROR)}
    print(f"promises: {count[WRONG]} wrong answers, {count[ERROR]} errors or flags that no fault allows; {len(calls)} calls,",
          f"{sum(c['user'] != 'root' for c in calls)} by ordinary users, {sum(c['final'] for c in calls)} from a site alone; {len(judge.episodes)} episodes;",
          f"{sum(e['event'] == 'stall' for e in events)} stalls of this machine; {caught} of {caught + len(missed)} spoilt records caught", *missed)
    return 1 if count[WRONG] else 2 if missed else 3 if count[ERROR] else 0
