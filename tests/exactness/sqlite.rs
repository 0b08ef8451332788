//! Nodes take turns at a SQLite database in WAL mode, and lose none of its commits.

use std::fs;
use std::process::Command;

use crate::common::{Farm, Process, wait_until};

fn start(farm: &Farm, script: &str, arguments: &[&str]) -> Process {
    let mut python = Command::new("python3");
    python.args(["-c", script]).args(arguments).current_dir(farm.dir());
    farm.start(python)
}

/// Commits a row on node 0 once the file `go` is there. Node 1 is asked for the rows before that, and afterwards.
const COMMITTER: &str = r#"
import os, sqlite3, time
db, other = (sqlite3.connect(f"mnt/{node}/db", isolation_level=None) for node in (0, 1))
db.executescript("pragma journal_mode=wal; create table frames(name)")
count = lambda: other.execute("select count(*) from frames").fetchone()[0]
try:
    count()
except sqlite3.OperationalError as error:
    print("refused" if "lock" in str(error) else error)
db.executescript("pragma synchronous=extra; begin immediate; insert into frames values(1)")
print("begun", flush=True)
while not os.path.exists("go"):
    time.sleep(0.01)
db.execute("commit")
print("rows:", count(), flush=True)
os._exit(0)
"#;

#[test]
fn sqlite_in_wal_mode_confirms_no_commit_that_dies_with_its_node() {
    let farm = Farm::with_writable_mappings(2);
    let job = start(&farm, COMMITTER, &[]);
    wait_until("the transaction has begun", || job.log().contains("begun"));
    farm.node(0).set_failpoints("fuse.write_mapped.before_write kill");
    fs::write(farm.dir().join("go"), "").unwrap();
    wait_until("the job has ended", || job.exit_status().is_some());
    assert_eq!(job.log(), "refused\nbegun\nrows: 1\n");
}

/// Opens the database through the node that it is given, commits a row and closes it, twenty times.
const VISITOR: &str = r#"
import sqlite3, sys
for row in range(20):
    db = sqlite3.connect(f"mnt/{sys.argv[1]}/db", isolation_level=None, timeout=60)
    db.execute("insert into frames values(?)", [row])
    db.close()
"#;

#[test]
fn jobs_on_several_nodes_that_each_close_a_wal_database_all_get_their_turn() {
    let farm = Farm::with_writable_mappings(3);
    let query = |sql| {
        let script = "import sqlite3, sys; print(*sqlite3.connect('mnt/0/db').execute(sys.argv[1]))";
        let job = start(&farm, script, &[sql]);
        assert!(job.wait().success(), "{}", job.log());
        job.log()
    };
    assert_eq!(query("pragma journal_mode=wal"), "('wal',)\n");
    query("create table frames(name)");
    for job in ["0", "1", "2"].map(|node| start(&farm, VISITOR, &[node])) {
        assert!(job.wait().success(), "{}", job.log());
    }
    assert_eq!(
        [query("select count(*) from frames"), query("pragma integrity_check")],
        ["(60,)\n", "('ok',)\n"]
    );
    farm.finish();
}

/// Node 0 makes a connection every 10 ms, and keeps each for 200 ms. Node 1 then commits a row.
const CROWD: &str = r#"
import os, sqlite3, time
connect = lambda node: sqlite3.connect(f"mnt/{node}/db", isolation_level=None, timeout=60)
db = connect(0)
db.executescript("pragma journal_mode=wal; create table frames(name)")
db.close()
arrivals, arrive = os.pipe()
for _ in range(20):
    time.sleep(0.01)
    if os.fork() == 0:
        while not os.path.exists("enough"):
            db = connect(0)
            db.execute("select count(*) from frames").fetchall()
            os.write(arrive, b"x")
            time.sleep(0.2)
            db.close()
        os._exit(0)
for _ in range(40):
    os.read(arrivals, 1)
try:
    connect(1).execute("insert into frames values(1)").connection.close()
finally:
    open("enough", "w")
    assert not any([os.wait()[1] for _ in range(20)])
"#;

#[test]
fn short_connections_that_overlap_do_not_keep_a_wal_database_from_another_node() {
    let farm = Farm::with_writable_mappings(2);
    let job = start(&farm, CROWD, &[]);
    assert!(job.wait().success(), "{}", job.log());
    farm.finish();
}
