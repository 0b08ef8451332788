//! A figure that takes reads of the disk. Anyone can ask for the page, so it is read only now and then, by one task.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{Instant, now, pause_for, spawn};

/// How long a page waits for a new figure, before it shows the last.
const PATIENCE: Duration = Duration::from_secs(1);

pub(crate) struct Polled<T> {
    value: RefCell<T>,
    life: Duration,
    /// When to read it again. `None` while it is being read.
    due: Cell<Option<Instant>>,
}

impl<T: Clone + Default + 'static> Polled<T> {
    pub fn new(life: Duration) -> Rc<Self> {
        Rc::new(Self { value: RefCell::default(), life, due: Some(Instant::ZERO).into() })
    }

    /// The figure, which `read` renews if it is too old.
    pub async fn get(self: &Rc<Self>, read: impl Future<Output = T> + 'static) -> T {
        if self.due.get().is_some_and(|due| due <= now()) {
            self.due.set(None);
            let this = self.clone();
            let renewal = spawn(async move {
                let value = read.await;
                this.value.replace(value);
                this.due.set(Some(now() + this.life));
            });
            pause_for(PATIENCE, renewal).await;
        }
        self.value.borrow().clone()
    }
}
