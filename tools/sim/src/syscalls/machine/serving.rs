//! The request loop, as the crate `mount` has it. Here it can be made slow, though computing takes no time.

use std::rc::Rc;
use std::time::Duration;

use allmend_env::{pause_for, sleep, yield_now};
use allmend_fuse::{Adapter, Next};
use allmend_kernel_model::Device;

use crate::dice::{self, one_in};

/// How fast a node comes to its requests.
#[derive(Clone, Copy)]
pub enum Speed {
    /// Now and then the rest of the node has its turn first, and requests wait in the device.
    Instant,
    /// The same, but it takes itself to be behind for good. So the requests that may wait are overtaken by later ones.
    Behind,
    /// It reads or starts so many in a millisecond.
    Limited(u32),
}

pub async fn serve(device: Device, adapter: Rc<Adapter>, speed: Speed) {
    for step in 1.. {
        if device.is_aborted() {
            break;
        } else if !device.has_request() {
            go_on_without_request(&device, &adapter, speed).await;
        }
        match speed {
            Speed::Limited(steps) if u32::is_multiple_of(step, steps) => {
                sleep(Duration::from_millis(1)).await
            }
            Speed::Instant | Speed::Behind if one_in(4) => yield_now().await,
            _ => {}
        }
        device.try_read().into_iter().for_each(|request| adapter.accept(request.into()));
        adapter.catch_up(|| device.try_read().map(Into::into)).await;
    }
    std::future::pending().await
}

async fn go_on_without_request(device: &Device, adapter: &Rc<Adapter>, speed: Speed) {
    let next = match speed {
        Speed::Behind if !adapter.is_behind() => Next::Idle,
        Speed::Behind if one_in(2) => Next::Pause(dice::up_to_ms(&[1, 1, 20])),
        _ => adapter.start_next(),
    };
    match next {
        Next::Slice(()) => {}
        Next::Pause(length) => pause_for(length, async { _ = device.wait_for_request().await }).await,
        Next::Idle => _ = device.wait_for_request().await,
    }
}
