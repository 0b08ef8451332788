//! What the simulator promises to the tests that are built on it.

use std::cell::Cell;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::net::{Listener, Stream, connect};
use allmend_env::sim::{self, Fault, Host, Sim};
use allmend_env::{at_process_exit, failpoint, now, random, sleep, spawn, timeout};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const SECOND: Duration = Duration::from_secs(1);

fn host(number: u8) -> Host {
    Host::new(format!("host{number}"), [10, 0, 0, number].into())
}

async fn serve_echo() -> SocketAddr {
    let listener = Listener::bind(([127, 0, 0, 1], 0).into()).await.unwrap();
    let addr = listener.local_addr();
    spawn(async move {
        loop {
            let (mut read, mut write) = listener.accept().await.0.into_split();
            spawn(async move { tokio::io::copy(&mut read, &mut write).await });
        }
    });
    addr
}

async fn echo_server() -> (Host, SocketAddr, Stream) {
    let server = host(1);
    let addr = SocketAddr::new(server.ip(), server.spawn(serve_echo()).await.port());
    (server, addr, connect(addr, None).await.unwrap())
}

async fn echo(stream: &mut Stream) -> std::io::Result<()> {
    let number = random();
    stream.write_u64(number).await?;
    assert_eq!(stream.read_u64().await?, number);
    Ok(())
}

#[test]
fn the_real_backend_carries_bytes_and_keeps_time() {
    allmend_env::block_on(async {
        echo(&mut connect(serve_echo().await, None).await.unwrap()).await.unwrap();
        let start = now();
        assert!(timeout(SECOND / 100, std::future::pending::<()>()).await.is_err());
        assert!(start.elapsed() >= SECOND / 100);
    });
}

#[test]
fn the_same_seed_gives_the_same_trace() {
    let trace = |seed| {
        let sim = Sim::new(seed);
        sim.block_on(async {
            let (_, addr, _) = echo_server().await;
            let (start, started) = tokio::sync::watch::channel(());
            let client = |number| {
                let mut started = started.clone();
                host(number).spawn(async move {
                    started.changed().await.unwrap();
                    echo(&mut connect(addr, None).await.unwrap()).await.unwrap();
                })
            };
            let clients: Vec<_> = (2..20).map(client).collect();
            sleep(SECOND).await;
            start.send(()).unwrap();
            for client in clients {
                client.await;
            }
        });
        sim.trace_hash()
    };
    for seed in 0..50 {
        assert_eq!(trace(seed), std::thread::spawn(move || trace(seed)).join().unwrap());
        assert_ne!(trace(seed), trace(seed + 1));
    }
}

#[test]
fn a_killed_host_resets_and_refuses() {
    Sim::new(1).block_on(async {
        let (server, addr, mut stream) = echo_server().await;
        server.kill();
        assert!(echo(&mut stream).await.is_err());
        assert_eq!(connect(addr, None).await.err().unwrap().kind(), ErrorKind::ConnectionRefused);
    });
}

#[test]
fn a_host_without_power_is_silent_until_it_boots() {
    Sim::new(1).block_on(async {
        let (server, addr, mut stream) = echo_server().await;
        server.power_off();
        assert!(timeout(10 * SECOND, echo(&mut stream)).await.is_err());
        assert!(timeout(10 * SECOND, connect(addr, None)).await.is_err());
        server.spawn(async {});
        assert_eq!(stream.read_u8().await.unwrap_err().kind(), ErrorKind::ConnectionReset);
    });
}

#[test]
fn a_paused_host_takes_a_bounded_number_of_bytes_and_answers_when_resumed() {
    Sim::new(1).block_on(async {
        let (server, _, mut stream) = echo_server().await;
        server.pause();
        assert!(timeout(SECOND, stream.write_all(&vec![7; 2 << 20])).await.is_err());
        assert!(timeout(SECOND, stream.read_u8()).await.is_err());
        server.resume();
        assert_eq!(stream.read_u8().await.unwrap(), 7);
    });
}

#[test]
fn a_cut_holds_bytes_back_and_a_break_loses_the_connection() {
    Sim::new(1).block_on(async {
        let (server, _, mut stream) = echo_server().await;
        sim::cut(server, Host::current());
        stream.write_u8(7).await.unwrap();
        assert!(timeout(SECOND, stream.read_u8()).await.is_err());
        sim::mend(server, Host::current());
        assert_eq!(stream.read_u8().await.unwrap(), 7);
        sim::break_connections(server, Host::current());
        assert!(echo(&mut stream).await.is_err());
    });
}

#[test]
fn a_dead_hosts_last_bytes_arrive_whole_in_part_or_not_at_all() {
    let arrived = |seed| {
        Sim::new(seed).block_on(async {
            let listener = Listener::bind((Host::current().ip(), 1).into()).await.unwrap();
            let addr = listener.local_addr();
            host(1).spawn(async move {
                let mut stream = connect(addr, None).await.unwrap();
                stream.write_all(&[1; 1000]).await.unwrap();
                Host::current().kill();
            });
            let mut bytes = Vec::new();
            let _ = listener.accept().await.0.read_to_end(&mut bytes).await;
            bytes.len()
        })
    };
    let lengths: Vec<_> = (0..50).map(arrived).collect();
    assert!(lengths.contains(&0) && lengths.contains(&1000));
    assert!(lengths.iter().any(|length| (1..1000).contains(length)));
}

#[test]
fn a_fast_clock_wakes_its_host_early() {
    Sim::new(1).block_on(async {
        let fast = host(1);
        fast.set_clock_drift(250_000);
        fast.spawn(async { sleep(5 * SECOND).await }).await;
        assert_eq!(sim::elapsed(), 4 * SECOND);
    });
}

#[test]
fn nothing_runs_past_a_fatal_failpoint() {
    Sim::new(1).block_on(async {
        sim::on_failpoint(|_, name| (name == "second").then_some(Fault::Kill));
        let progress = Rc::new(Cell::new(0));
        let shared = progress.clone();
        host(1).spawn(async move {
            for name in ["first", "second"] {
                failpoint(name).await;
                shared.set(shared.get() + 1);
            }
        });
        sleep(SECOND).await;
        assert_eq!((progress.get(), Rc::strong_count(&progress)), (1, 1));
    });
}

#[test]
fn a_finished_simulation_frees_its_tasks_and_cycles() {
    struct Cycle(Cell<Option<Rc<Cycle>>>);
    let cycle = Rc::new(Cycle(Cell::new(None)));
    cycle.0.set(Some(cycle.clone()));
    let weak = Rc::downgrade(&cycle);
    Sim::new(1).block_on(async {
        host(1).spawn(async move {
            let held = cycle.clone();
            at_process_exit(move || held.0.set(None));
            sleep(100 * SECOND).await;
            drop(cycle);
        });
        sleep(SECOND).await;
    });
    assert!(weak.upgrade().is_none());
}

#[test]
#[should_panic(expected = "deadlock")]
fn waiting_for_nothing_is_reported() {
    Sim::new(1).block_on(std::future::pending::<()>());
}
