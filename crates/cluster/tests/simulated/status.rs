//! `status` is prompt, whatever befalls the array at whichever moment of it.

use allmend_disk::ControllerState::{Dead, Hung, NonOptimized, Optimized, Standby, Transitioning};
use allmend_disk::Faults;
use allmend_env::{random, sim, sleep};
use allmend_iscsi::Options;

use crate::farm::{Farm, ms, pick, simulate};

/// Logs in and reads the status, as the command does.
async fn timed_status(farm: &Farm) -> std::time::Duration {
    let began = sim::elapsed();
    let disk = allmend_iscsi::connect(&farm.disk.url(), Options::default()).await.unwrap();
    allmend_cluster::status(&disk, &farm.superblock).await.unwrap();
    sim::elapsed() - began
}

/// Lets `fault` fall at a random moment of a status. One command that is left to time out would take 30 s.
async fn expect_prompt_status(farm: &Farm, what: &str, fault: impl Future<Output = ()>) {
    farm.disk.set_faults(Faults { latency_us: 2000, silent_aborts: pick(&[false, true]), ..Faults::nasty() });
    // The first steps are many and short, so early moments are drawn more often.
    let moment = timed_status(farm).await * (random() % 1000) as u32 / pick(&[1000, 20_000]);
    let strike = async {
        sleep(moment).await;
        fault.await;
    };
    let (took, ()) = tokio::join!(biased; timed_status(farm), strike);
    assert!(took < ms(10_000), "status took {took:?}, with {what} after {moment:?}");
}

#[test]
fn status_is_prompt_though_a_controller_fails_at_any_step() {
    simulate(400, async || {
        let farm = Farm::format_array(8, 2).await;
        let (number, state) = (pick(&[0, 1]), pick(&[Dead, Hung, Transitioning, Standby, NonOptimized]));
        let outage = ms(pick(&[1, 20, 300, 3000, 60_000]));
        let restart = async {
            farm.disk.set_controller(number, state);
            sleep(outage).await;
            farm.disk.set_controller(number, Optimized);
        };
        expect_prompt_status(&farm, &format!("controller {number} {state:?} for {outage:?}"), restart).await;
    });
}

#[test]
fn status_is_prompt_though_a_fencer_resets_the_disk_at_any_step() {
    simulate(400, async || {
        let farm = Farm::format_array(8, 2).await;
        let fencer = farm.connect().await;
        fencer.register(1).await.unwrap();
        expect_prompt_status(&farm, "a reset", async { fencer.drain().await.unwrap() }).await;
    });
}

#[test]
fn status_is_prompt_though_connections_break_in_place_of_answers() {
    simulate(400, async || {
        let farm = Farm::format_array(8, 2).await;
        let lose = async { farm.disk.set_faults(Faults { lost_answer_rate: 0.1, ..farm.disk.faults() }) };
        expect_prompt_status(&farm, "lost answers", lose).await;
    });
}
