//! `allmend disk serve` as a process: killed outright, and on a host that is full.

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};

use allmend_env::block_on;
use allmend_iscsi::{Disk, Error, Options, Preempt, Url};
use tempfile::TempDir;

const ALLMEND: &str = env!("CARGO_BIN_EXE_allmend");

/// Killed with SIGKILL when dropped.
struct Serving(Child);

impl Drop for Serving {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

fn serve(mut command: Command, dir: &TempDir, listen: &str) -> (Serving, Url) {
    command.args(["disk", "serve", "--size", "200T", "--listen", listen, "--dir"]).arg(dir.path());
    let mut serving = Serving(command.stdout(Stdio::piped()).spawn().unwrap());
    let url =
        BufReader::new(serving.0.stdout.take().unwrap()).lines().next().expect("the disk did not start");
    (serving, url.unwrap().parse().unwrap())
}

async fn registered(url: &Url, key: u64) -> Disk {
    let disk = allmend_iscsi::connect(url, Options::default()).await.unwrap();
    disk.register(key).await.and(disk.reserve().await).unwrap();
    disk
}

#[test]
fn acknowledged_writes_and_the_fence_survive_kill_9() {
    let dir = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    // An address that no other test uses, so that the port stays free while the disk is down.
    let (mut serving, url) = serve(Command::new(ALLMEND), &dir, "127.0.77.1:0");
    block_on(async {
        let (survivor, victim) = (registered(&url, 1).await, registered(&url, 2).await);
        assert_eq!(survivor.preempt_and_abort(2).await, Ok(Preempt::Done));
        for round in 1..=5 {
            let mut faults = Command::new(ALLMEND);
            faults.args(["disk", "faults", "--preset", "nasty", "--dir"]).arg(dir.path());
            assert!(faults.output().unwrap().status.success());
            survivor.write(100 << 40, vec![round; 3 << 20].into()).await.unwrap();
            drop(serving);
            (serving, _) = serve(Command::new(ALLMEND), &dir, &url.addresses[0].to_string());
            assert_eq!(victim.write(100 << 40, vec![0; 512].into()).await, Err(Error::Fenced));
            assert!(survivor.read(100 << 40, 3 << 20).await.unwrap() == vec![round; 3 << 20]);
        }
    });
}

#[test]
fn a_full_host_fails_the_writes_that_need_space_and_nothing_else() {
    let dir = TempDir::new().unwrap();
    let mut confined = Command::new("unshare");
    confined.args([
        "--map-root-user",
        "--mount",
        "sh",
        "-c",
        r#"mount -t tmpfs -o size=8m full "$0" && exec "$@""#,
    ]);
    confined.arg(dir.path()).arg(ALLMEND);
    let (_serving, url) = serve(confined, &dir, "127.0.0.1:0");
    block_on(async {
        let (hog, other) = (registered(&url, 1).await, registered(&url, 2).await);
        other.write(0, vec![1; 4096].into()).await.unwrap();
        assert_eq!(hog.write(1 << 20, vec![2; 16 << 20].into()).await, Err(Error::NoSpace));

        other.write(0, vec![3; 4096].into()).await.unwrap();
        assert_eq!(other.read(0, 4096).await.unwrap(), vec![3; 4096]);
        assert_eq!(other.preempt_and_abort(1).await, Ok(Preempt::Done));
        other.unmap(1 << 20, 16 << 20).await.unwrap();
        other.write(1 << 40, vec![4; 4 << 20].into()).await.unwrap();
    });
}

#[test]
fn a_disk_that_has_lost_a_file_is_not_served() {
    let dir = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let (serving, url) = serve(Command::new(ALLMEND), &dir, "127.0.0.1:0");
    block_on(async { drop(registered(&url, 1).await) });
    drop(serving);
    for name in ["stripe-0003", "reservations", "disk.json"] {
        let (path, aside) = (dir.path().join(name), dir.path().join("aside"));
        std::fs::rename(&path, &aside).unwrap();
        // The address is no good either, so that a disk which overlooks the loss still exits.
        let mut command = Command::new(ALLMEND);
        command.args(["disk", "serve", "--size", "200T", "--listen", "192.0.2.1:1", "--dir"]).arg(dir.path());
        let said = String::from_utf8(command.output().unwrap().stderr).unwrap();
        assert!(said.contains(&format!("{name} is missing")) && !path.exists(), "{name}: {said}");
        std::fs::rename(aside, path).unwrap();
    }
    serve(Command::new(ALLMEND), &dir, "127.0.0.1:0");
}
