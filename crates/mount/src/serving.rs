//! The request loop: it reads the kernel's requests, and takes turns with the rest of the node.

use std::pin::{Pin, pin};
use std::rc::Rc;
use std::task::Poll;

use allmend_env::{Alarm, now, yield_now};
use allmend_fuse::{Adapter, Next, TURN};

use crate::device::Device;
use crate::polling::Polling;

/// Reads requests and starts to answer each, until the file system is unmounted.
pub async fn answer_requests(adapter: Rc<Adapter>, device: Rc<Device>) {
    if adapter.allows_threads() {
        device.allow_threads(adapter.offers());
    }
    let (mut turn_end, mut polling, mut alarm) = (now() + TURN, Polling::new(), Alarm::default());
    loop {
        let mut next = pin!(device.receive());
        let received = match futures::poll!(&mut next) {
            Poll::Ready(received) => Some(received),
            Poll::Pending => match adapter.start_next() {
                Next::Slice(()) => None,
                Next::Pause(length) => tokio::select! {
                    biased;
                    received = next => Some(received),
                    () = alarm.sleep_until(now() + length) => None,
                },
                Next::Idle => {
                    let received = idle_until(next, &mut polling, &device).await;
                    turn_end = now() + TURN;
                    Some(received)
                }
            },
        };
        if let Some(received) = received {
            let Some(request) = received.expect("a mounted device can be read") else { break };
            adapter.accept(request);
        }
        adapter.catch_up(|| device.try_receive()).await;
        if now() > turn_end {
            yield_now().await;
            turn_end = now() + TURN;
        }
    }
    adapter.unmounted();
}

/// Waits for the `next` request, at first without sleeping if that is worth it.
async fn idle_until<T>(next: Pin<&mut impl Future<Output = T>>, polling: &mut Polling, device: &Device) -> T {
    let idle_since = now();
    let stay_awake = async {
        while idle_since.elapsed() < polling.patience() {
            yield_now().await;
        }
        std::future::pending().await
    };
    let received = tokio::select! {
        biased;
        received = next => received,
        never = stay_awake => never,
    };
    polling.waited(idle_since.elapsed(), device.has_one_caller());
    received
}
