"""For scripts/test: reads Cargo's messages, and prints the package and the path of each test program of one kind."""

import json
import re
import sys
from pathlib import Path

# No test of these packages looks at a real clock, so a busy machine only makes them slower.
SIMULATED = re.compile("/(crates/(cluster|format|fs|fsck|journal|locks)|tools/sim|fuzz)$")

# These go first, so that none of them is left to run alone at the end.
SLOWEST = {"recovery", "programs", "exactness", "campaign"}


def kind(package, name):
    if SIMULATED.search(str(package)):
        return "simulated"
    return "torture" if name == "torture" else "real"


programs = [
    (built["target"]["name"], Path(built["manifest_path"]).parent, built["executable"])
    for built in map(json.loads, sys.stdin)
    if built.get("executable") and built["profile"]["test"]
]
programs = [(name not in SLOWEST, package, path) for name, package, path in programs if kind(package, name) == sys.argv[1]]
assert programs, "there are no tests"
for _, package, path in sorted(programs):
    print(package, path, sep="\0", end="\0")
