"""Made-up records for the rules on reads that overlap a write. Run it as a program."""
import sys, unittest
sys.dont_write_bytecode = True
import judge

HALF = 1 << 19


def call(op, t0, t1, arg=None, val=None):
    c = judge.Call()
    for name, value in dict(op=op, obj="whole", t0=t0, t1=t1, end=t1, firm=t1, err=0, arg=arg, val=val, job=op, mount=op, confirmed=False, failing=False, last=False).items():
        setattr(c, name, value)
    return c


def faults(check, way, start, *halves):
    """What is found wrong with a read. Write N lasts from the time 10 N to 10 N + 5."""
    judge.here, judge.also, judge.struck, judge.safe, judge.takeovers = "", {}, {}, {}, []
    judge.kinds.clear()
    check([*(call("pwrite", 10 * tag, 10 * tag + 5, [tag]) for tag in (1, 2, 3, 4)), call(way, start, start + 1, val=[[tag, HALF] for tag in halves])])
    return "; ".join(judge.kinds)


class Reads(unittest.TestCase):
    def test_only_a_cached_read_may_mix_a_write_under_way_with_the_last(self):
        self.assertEqual(faults(judge.whole, "read", 31, 3, 2) + faults(judge.stream, "read", 31, 3, 2), "")
        self.assertIn("a part of a write shows", faults(judge.whole, "direct", 31, 3, 2))

    def test_each_part_of_a_cached_read_is_judged(self):
        for check in judge.whole, judge.stream:
            for start, halves, fault in (31, [3, 1], "stale"), (36, [3, 2], "stale"), (31, [3], "stale"), (31, [3, 4], "invented"), (31, [9, 3], "invented"):
                self.assertIn(fault, faults(check, "read", start, *halves))

    def test_zeros_beside_the_first_write_are_caught(self):
        self.assertIn("zeros", faults(judge.whole, "read", 11, 1, 0))


unittest.main()
