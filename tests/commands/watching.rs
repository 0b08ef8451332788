//! What an administrator sees of a running cluster: `allmend top`, the log of long waits, and the metrics.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};

use crate::common::{Farm, Node, Setup, wait_for, wait_until};
use serde_json::{Value, json};

const PACKAGING: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging");

fn top(farm: &Farm) -> Value {
    serde_json::from_str(&farm.must(["top", &farm.url(), "--json", "--interval", "500ms"])).unwrap()
}

fn find(list: &Value, field: &str, value: &str) -> Option<Value> {
    list.as_array().unwrap().iter().find(|entry| entry[field] == value).cloned()
}

/// Has every node repeat `work` until `check` returns.
fn while_busy(nodes: usize, work: impl Fn(usize) + Sync, check: impl FnOnce()) {
    struct Stop<'a>(&'a AtomicBool);
    impl Drop for Stop<'_> {
        fn drop(&mut self) {
            self.0.store(true, Ordering::Relaxed);
        }
    }
    let (stop, work) = (&AtomicBool::new(false), &work);
    std::thread::scope(|scope| {
        let _stop = Stop(stop);
        for node in 0..nodes {
            scope.spawn(move || {
                while !stop.load(Ordering::Relaxed) {
                    work(node);
                }
            });
        }
        check();
    });
}

#[test]
fn top_shows_how_slow_the_disk_is_even_in_an_idle_cluster() {
    let farm = Farm::new(2);
    farm.must(["disk", "faults", "--dir", &format!("{}/disk", farm.dir().display()), "latency_us=20000"]);
    let is_slow = |node: &Value| {
        ["disk_read_seconds", "disk_write_seconds"].iter().all(|it| node["load"][it].as_f64() >= Some(0.02))
    };
    wait_until("both nodes to tell", || top(&farm)["nodes"].as_array().unwrap().iter().all(is_slow));
    let text = farm.must(["top", &farm.url()]);
    let line = text.lines().find(|line| line.starts_with("disk: ") && line.contains("slowest node")).unwrap();
    let times: Vec<f64> = line.split(' ').filter_map(|word| word.parse().ok()).collect();
    assert!(times.len() == 3 && times.iter().all(|ms| *ms >= 20.0), "{text}");
    farm.finish();
}

#[test]
fn top_says_whether_calls_wait_for_the_disk_or_for_a_lock() {
    let farm = Farm::with(2, Setup { mount_options: vec!["--fence-after", "2m"], ..Setup::default() });
    let wait_for_cause = |cause| {
        wait_until(cause, || {
            let text = farm.must(["top", &farm.url()]);
            text.lines().any(|line| line.starts_with("waiting: ") && line.contains(&format!(" for {cause} ")))
        });
    };
    let set_latency =
        |latency| farm.must(["disk", "faults", "--dir", &format!("{}/disk", farm.dir().display()), latency]);
    let file = File::create(farm.path(0, "frame")).unwrap();
    set_latency("latency_us=20000");
    let write = |_| file.write_all_at(b"new", 0).and_then(|()| file.sync_all()).unwrap();
    while_busy(1, write, || wait_for_cause("disk"));

    set_latency("latency_us=0");
    let other = File::open(farm.path(1, "frame")).unwrap();
    write(0);
    farm.node(0).pause();
    std::thread::scope(|scope| {
        scope.spawn(|| assert_eq!(std::io::read_to_string(other).unwrap(), "new"));
        wait_for_cause("lock");
        farm.node(0).resume();
    });
    drop(file);
    farm.finish();
}

#[test]
fn top_names_a_file_and_a_directory_that_nodes_contend_for() {
    let farm = Farm::new(2);
    farm.shell("mkdir 0/shots 0/queue; touch 0/shots/log");
    let append = |node| {
        File::options().append(true).open(farm.path(node, "shots/log")).unwrap().write_all(b"line\n").unwrap()
    };
    while_busy(2, append, || {
        let picture = wait_for("the file to be hottest", || {
            Some(top(&farm)).filter(|picture| picture["hot"][0]["path"] == "/shots/log")
        });
        assert!(picture["hot"][0]["handoffs_per_second"].as_f64() > Some(0.0), "{picture:#}");
        for name in ["node0", "node1"] {
            let node = find(&picture["nodes"], "name", name).unwrap();
            assert!(node["load"]["calls_per_second"].as_f64() > Some(0.0), "{picture:#}");
        }
    });
    let churn = |node| {
        let path = farm.path(node, format!("queue/job{node}"));
        File::create(&path).and_then(|_| fs::remove_file(path)).unwrap();
    };
    while_busy(2, churn, || {
        wait_until("the directory to take the file's place", || {
            let hot = &top(&farm)["hot"];
            find(hot, "path", "/shots/log").is_none()
                && find(hot, "path", "/queue").is_some_and(|it| it["asks_per_second"].as_f64() > Some(0.0))
        });
    });
    farm.finish();
}

#[test]
fn top_and_the_log_say_who_waits_for_whom_while_a_node_is_paused() {
    let farm = Farm::with(2, Setup { mount_options: vec!["--fence-after", "2m"], ..Setup::default() });
    farm.shell("mkdir 0/shots; echo old > 0/shots/frame");
    let frame = File::open(farm.path(1, "shots/frame")).unwrap();
    fs::write(farm.path(0, "shots/frame"), "new").unwrap();
    farm.node(0).pause();
    std::thread::scope(|scope| {
        scope.spawn(|| assert_eq!(std::io::read_to_string(frame).unwrap(), "new"));
        let line = farm.node(1).wait_for_log("lock on /shots/frame (file inode ");
        let (picture, text) = (top(&farm), farm.must(["top", &farm.url()]));
        farm.node(0).resume();

        assert!(line.contains("suspected or dead"), "{line}");
        let wait = find(&picture["waits"], "path", "/shots/frame").unwrap();
        assert!(wait["name"] == "node1" && wait["on_name"] == "node0" && wait["stalled"] == true, "{wait}");
        assert!(picture["nodes"][0]["name"] == "node0" && picture["nodes"][0]["load"].is_null());
        assert!(text.contains("1 of 2 nodes well") && text.contains("does not answer"), "{text}");
    });
    farm.finish();
}

#[test]
fn top_counts_the_bytes_that_reads_get_and_not_those_that_they_ask_for() {
    let farm = Farm::new(1);
    fs::write(farm.path(0, "small"), [7; 100]).unwrap();
    // A call and its bytes can fall in different intervals, so only one with many calls is judged.
    let bytes_a_call = |list: &Value| {
        let calls = list[0]["calls_per_second"].as_f64().filter(|calls| *calls >= 20.0)?;
        Some(list[0]["bytes_per_second"].as_f64()? / calls).filter(|bytes| *bytes > 0.0)
    };
    // Other threads can answer the first kind of read, and only the adapter the second.
    for flags in [libc::O_DIRECT, libc::O_DIRECT | libc::O_NONBLOCK] {
        let file = File::options().read(true).custom_flags(flags).open(farm.path(0, "small")).unwrap();
        let read = |_| assert_eq!(file.read_at(&mut [0; 64 << 10], 0).unwrap(), 100);
        while_busy(4, read, || {
            for list in ["jobs", "users"] {
                let bytes = wait_for("the reads to show", || bytes_a_call(&top(&farm)[list]));
                assert!(bytes < 200.0, "{list} get {bytes} bytes a call");
            }
        });
    }
    let file = File::options().write(true).open(farm.path(0, "small")).unwrap();
    let write = |_| file.write_all_at(&[7; 1000], 0).unwrap();
    while_busy(1, write, || {
        wait_until("the writes to show", || bytes_a_call(&top(&farm)["jobs"]) > Some(200.0));
    });
    farm.finish();
}

#[test]
fn top_names_the_busiest_jobs_of_one_user_with_their_commands_and_files() {
    let farm = Farm::new(2);
    farm.shell(
        "mkdir 0/assets; head -c 1M /dev/urandom >0/assets/wood.tx; cp 0/assets/wood.tx 0/assets/moss.tx",
    );
    let reader = "import os, sys\nf = os.open(sys.argv[1], os.O_DIRECT)\nwhile True: os.pread(f, 4096, 0)";
    let script = "while :; do dd if=$0 of=/dev/null bs=16k iflag=nocache status=none; done";
    let mut jobs = [("python3", reader, "assets/wood.tx"), ("sh", script, "assets/moss.tx")]
        .into_iter()
        .enumerate()
        .map(|(node, (program, text, file))| {
            (Command::new(program).args(["-c", text]).arg(farm.path(node, file)).spawn().unwrap(), node, file)
        })
        .collect::<Vec<_>>();
    // The script itself makes no call on the volume.
    for (child, node, file) in &jobs {
        let job = wait_for("the job to show with its command", || {
            let is_it =
                |job: &&Value| job["pid"] == child.id() && job["command"].as_str().unwrap().ends_with(file);
            top(&farm)["jobs"].as_array().unwrap().iter().find(is_it).cloned()
        });
        assert!(job["name"] == format!("node{node}") && job["uid"] == 0, "{job:#}");
        assert_eq!(job["files"][0]["path"], format!("/{file}"), "{job:#}");
        assert!(job["files"][0]["bytes_per_second"].as_f64() > Some(0.0), "{job:#}");
    }
    let text = wait_for("the text", || {
        Some(farm.must(["top", &farm.url()])).filter(|it| it.contains("sh -c while"))
    });
    assert!(
        text.contains("/assets/moss.tx") && text.lines().all(|line| line.chars().count() <= 78),
        "{text}"
    );
    println!("{text}");
    for (child, ..) in &mut jobs {
        child.kill().unwrap();
        child.wait().unwrap();
    }
    wait_until("the jobs to go", || top(&farm)["jobs"] == json!([]));
    farm.finish();
}

#[test]
fn top_and_status_take_a_mount_point_and_show_space_latency_users_and_the_dead() {
    let farm = Farm::new(3);
    let mount = farm.path(0, "").display().to_string();
    farm.shell("mkdir -m 777 0/shots; head -c 1G /dev/zero >0/big");
    farm.node(2).kill();
    let work = |_| {
        rustix::thread::set_thread_uid(rustix::process::Uid::from_raw(7000)).unwrap();
        fs::write(farm.path(1, "shots/frame"), "pixels").unwrap();
    };
    while_busy(1, work, || {
        let picture = wait_for("the dead node to be missed", || {
            Some(top(&farm)).filter(|it| it["gone"][0]["name"] == "node2")
        });
        assert_eq!(picture["users"][0]["uid"], 7000, "{picture:#}");
        assert!(find(&picture["nodes"], "name", "node1").unwrap()["load"]["p99_seconds"].is_f64());
        let text = farm.must(["top", &mount]);
        assert!(
            text.contains(" of 3 nodes well") && text.contains("not back") && text.contains("GiB free"),
            "{text}"
        );
        assert!(text.lines().all(|line| line.chars().count() <= 78), "{text}");
    });
    assert!(farm.node(1).stats()["fuse"]["users"].is_null(), "any user can read these");
    wait_until("the space in use to show", || {
        let status: Value = serde_json::from_str(&farm.must(["status", &mount, "--json"])).unwrap();
        status["capacity"]["free_bytes"] == farm.node(0).free_bytes()
    });
    farm.run(["status", "/"]).expect_refusal("mounted on");

    let twin = farm.spawn_as(3, "node1", "", |_| {});
    twin.wait_for_log("is also called node1");
    farm.mount(2);
    assert_eq!(top(&farm)["gone"], json!([]));
    farm.finish();
}

#[test]
fn top_shows_the_nodes_of_its_own_machine_while_the_disk_is_away() {
    let farm = Farm::new(1);
    farm.disk().kill();
    farm.run(["top", &farm.path(0, "").display().to_string()]).expect_refusal("running, with");
    farm.start_disk();
    farm.finish();
}

#[test]
fn top_draws_on_a_terminal_and_quits_on_q() {
    let farm = Farm::new(1);
    let (program, url, screen) = (env!("CARGO_BIN_EXE_allmend"), farm.url(), farm.dir().join("screen"));
    let screen = screen.display();
    farm.shell(&format!(
        "(until grep -qs whom {screen}; do sleep 0.05; done; echo q) |
            script --quiet --return --flush --command 'stty rows 30 cols 120; {program} top {url}' {screen}
        grep -q node0 {screen}"
    ));
    farm.finish();
}

fn with_metrics() -> Farm {
    Farm::with(1, Setup { mount_options: vec!["--metrics", "127.0.0.1:0"], ..Setup::default() })
}

fn connect(node: &Node) -> TcpStream {
    let line = node.wait_for_log("serving metrics");
    TcpStream::connect(line.split('/').nth(2).unwrap()).unwrap()
}

fn get(node: &Node, path: &str) -> String {
    let (mut stream, mut response) = (connect(node), String::new());
    write!(stream, "GET {path} HTTP/1.1\r\nHost: node\r\n\r\n").unwrap();
    stream.read_to_string(&mut response).unwrap();
    response
}

fn promtool(farm: &Farm, arguments: &str) {
    // Where `scripts/test` puts it, if the system has none.
    let path = format!("{}:{}/../tools/bin", std::env::var("PATH").unwrap(), env!("CARGO_TARGET_TMPDIR"));
    let mut command = Command::new("bash");
    command.args(["-c", &format!("promtool {arguments}")]).env("PATH", path).current_dir(PACKAGING);
    farm.run_command(command).expect_success();
}

#[test]
fn the_metrics_name_no_tree_unasked() {
    let farm = with_metrics();
    let tree = farm.path(0, "telltale");
    fs::create_dir(&tree).unwrap();
    farm.must(["quota", "set", tree.to_str().unwrap(), "--files", "2k"]);
    let shown = farm.must(["quota", "show", tree.to_str().unwrap(), "--json"]);
    let number = &serde_json::from_str::<serde_json::Value>(&shown).unwrap()[0]["number"];
    let page = get(&farm.node(0), "/metrics");
    assert!(!page.contains("telltale"), "{page}");
    assert!(page.contains(&format!("allmend_quota_limit_files{{path=\"#{number}\"}} 2000\n")), "{page}");
    farm.finish();
}

#[test]
fn promtool_accepts_the_metrics_and_every_alert_rests_on_one_and_has_advice() {
    let mount_options = vec!["--metrics", "127.0.0.1:0", "--metrics-show-paths"];
    let farm = Farm::with(1, Setup { mount_options, ..Setup::default() });
    farm.shell("mkdir 0/a 0/b 0/c");
    farm.must(["quota", "set", farm.path(0, "a").to_str().unwrap(), "--bytes", "1.5M", "--files", "2k"]);
    let response = get(&farm.node(0), "/metrics");
    let (head, page) = response.split_once("\r\n\r\n").unwrap();
    assert!(head.starts_with("HTTP/1.1 200"), "{head}");
    assert!(page.contains("allmend_calls_total{call=\"mkdir\"} 3\n"), "{page}");
    assert!(page.contains("allmend_call_duration_seconds_count{call=\"mkdir\"} 3\n"), "{page}");
    assert!(page.contains("allmend_quota_limit_bytes{path=\"/a\"} 1572864\n"), "{page}");
    assert!(page.contains("allmend_quota_limit_files{path=\"/a\"} 2000\n"), "{page}");
    fs::write(farm.dir().join("page"), page).unwrap();
    promtool(&farm, &format!("check metrics < {}/page", farm.dir().display()));
    promtool(&farm, "check rules alerts.yml");
    promtool(&farm, "test rules alerts.test.yml");

    let words = |text: &str, prefix| -> Vec<String> {
        let words = text.split(|it: char| !it.is_alphanumeric() && it != '_');
        words.filter(|word| word.starts_with(prefix)).map(str::to_owned).collect()
    };
    let rules = fs::read_to_string(format!("{PACKAGING}/alerts.yml")).unwrap();
    let dashboard = fs::read_to_string(format!("{PACKAGING}/dashboard.json")).unwrap();
    for name in [page, &rules, &dashboard].into_iter().flat_map(|text| words(text, "allmend_")) {
        // A histogram's own name stands for several series.
        let names = [name.clone(), format!("{name}_count")];
        let has_value = |line: &str| names.iter().any(|name| line.split([' ', '{']).next() == Some(name));
        assert!(page.lines().any(has_value), "{name} has no value");
    }
    let panels = serde_json::from_str::<Value>(&dashboard).unwrap()["panels"].take();
    let queries = panels.as_array().unwrap().iter().flat_map(|panel| panel["targets"].as_array().unwrap());
    let as_rule =
        |(number, query): (usize, &Value)| json!({"record": format!("panel{number}"), "expr": query["expr"]});
    let queries =
        json!({"groups": [{"name": "panels", "rules": queries.enumerate().map(as_rule).collect::<Value>()}]});
    fs::write(farm.dir().join("queries"), queries.to_string().replace("$__rate_interval", "1m")).unwrap();
    promtool(&farm, &format!("check rules {}/queries", farm.dir().display()));

    let advice = fs::read_to_string(format!("{PACKAGING}/../docs/troubleshooting.md")).unwrap();
    for alert in words(&rules, "Allmend") {
        assert!(advice.contains(&alert), "troubleshooting.md does not mention {alert}");
    }
    farm.finish();
}

#[test]
fn clients_that_send_nothing_or_nonsense_do_not_stop_a_scrape() {
    let farm = with_metrics();
    let node = farm.node(0);
    let _silent: Vec<_> = (0..100).map(|_| connect(&node)).collect();
    let mut flood = connect(&node);
    while flood.write_all(&[0xff; 4096]).is_ok() {}
    assert!(get(&node, "/").starts_with("HTTP/1.1 404"));
    assert!(get(&node, "/metrics?debug").starts_with("HTTP/1.1 200"));
    farm.finish();
}
