//! Checks the model against the kernel that this test runs on.
//!
//! A seed draws a `program` of system calls, changes behind the kernel's back, notifications and held replies. It is
//! run twice against the same small `server`: on the model, and on a real mount. Each step must give the same
//! requests with the same arguments, the same result, and the same answer to whether it blocks.
//!
//! `ALLMEND_PROGRAMS=FIRST..END` chooses the seeds, and also runs them on a release that is not in [`CHECKED`].

mod modelled;
mod program;
mod real;
mod server;

use allmend_kernel_model::Release;

use crate::program::Program;

/// The releases on which the model is known to agree. Others differ in details that it does not know of.
const CHECKED: &[Release] = &[Release(7, 3)];

#[test]
fn the_model_sends_the_requests_and_gives_the_results_that_the_kernel_does() {
    let (release, chosen) = (real::release(), std::env::var("ALLMEND_PROGRAMS").ok());
    if let Err(error) = real::hide_mounts() {
        return allmend_env::skipped(&format!("it takes the right to mount: {error}"));
    }
    if chosen.is_none() && !CHECKED.contains(&release) {
        return allmend_env::skipped(&format!("the model follows {CHECKED:?}, and this is {release:?}"));
    }
    let (first, end) = chosen.as_deref().and_then(|seeds| seeds.split_once("..")).unwrap_or(("0", "150"));
    let (mut steps, mut lines, mut blocked, mut differences) = (0, 0, 0, Vec::new());
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        let program = Program::draw(seed);
        let expected = modelled::run(&program, release);
        steps += expected.len();
        lines += expected.iter().map(|step| step.requests.len()).sum::<usize>();
        blocked += expected.iter().filter(|step| step.is_blocked()).count();
        // The real kernel may drop any dentry or page at any time, so one run that agrees is enough.
        let compare = || real::compare(&program, &expected);
        if let Err((index, seen)) = compare().or_else(|_| compare()).or_else(|_| compare()) {
            let story = program.steps.iter().zip(&expected).take(index + 1);
            let story = String::from_iter(story.map(|(step, trace)| format!("{step:?}\n{trace}")));
            eprintln!(
                "seed {seed}, {:x?}, on the model:\n{story}but the kernel's last step was:\n{seen}",
                program.mount
            );
            differences.push(seed);
            assert!(differences.len() < 8, "the model differs for the seeds {differences:?}");
        }
    }
    println!("{release:?}: {steps} steps with {lines} requests, of which {blocked} steps blocked");
    assert!(differences.is_empty(), "the model differs for the seeds {differences:?}");
}
