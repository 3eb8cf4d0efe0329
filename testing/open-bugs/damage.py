"""What the scripts about damaged logs share."""
from cluster import *

IS_CONTROL = "--control" in sys.argv[2:]


def calls(first, count=1):
    """Calls that each add one edge, so that edges count what was applied."""
    return [f"switch,{seq},insert,{2 * seq + 1},{2 * seq + 2},1,\n" for seq in range(first, first + count)]


def write_surely(cluster, rows, limit_s=40):
    """Retries as docs/api.md says, and returns the position."""
    answer = until(lambda: (reply := cluster.write(rows, timeout=10))[0] == 200 and reply[1], limit_s)
    assert answer, cluster.write(rows)
    return answer["position"]


def flip_bit(path, offset):
    with open(path, "r+b") as file:
        file.seek(offset)
        byte = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([byte ^ 1]))
        file.flush()
        os.fsync(file.fileno())
