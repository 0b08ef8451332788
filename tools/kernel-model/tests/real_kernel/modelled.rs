//! Runs a program on the model.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use allmend_env::sim::{Host, Sim};
use allmend_env::{sleep, spawn};
use allmend_kernel_model::{File, Kernel, Mapping, Path, Process, Release, Result, Settings};
use rustix::io::Errno;

use crate::program::{At, Call, FileCall, Program, SLOTS, Step, Trace, show_attr, show_bytes};
use crate::server::Server;

/// What each step did, up to the first that blocks.
pub fn run(program: &Program, release: Release) -> Vec<Trace> {
    Sim::new(program.seed).block_on(async {
        let kernel =
            Kernel::mount(Host::current(), Settings::idle(release, program.mount.default_permissions));
        let (device, server) = (kernel.device(), Rc::new(RefCell::new(Server::new(program))));
        let (reader, answerer) = (device.clone(), server.clone());
        spawn(async move {
            while let Some(request) = reader.read().await {
                let reply = answerer.borrow_mut().serve(&request);
                reply.inspect(|reply| reader.write(reply).unwrap());
            }
        });
        let settle = || sleep(Duration::from_millis(1));
        settle().await;

        let client = || {
            Rc::new(Client {
                process: kernel.process(Default::default()),
                files: RefCell::default(),
                mapping: RefCell::default(),
            })
        };
        let (clients, running, mut traces) =
            ([client(), client()], Rc::new(Cell::new(0)), Vec::<Trace>::new());
        let start = |work: futures::future::LocalBoxFuture<'static, Result<String>>| {
            let (server, running) = (server.clone(), running.clone());
            running.update(|count| count + 1);
            spawn(async move {
                let result = format!("{:?}", work.await.map_err(Errno::raw_os_error));
                server.borrow_mut().trace.results.push(result);
                running.update(|count| count - 1);
            });
        };
        for step in &program.steps {
            let held = server.borrow_mut().begin(step);
            match *step {
                Step::Call(process, credentials, call) => {
                    let client = clients[process].clone();
                    client.process.set_credentials(credentials);
                    start(Box::pin(async move { client.call(call).await }));
                }
                Step::Notify(notification) => {
                    if let Some((message, unreadable)) = server.borrow().encode(notification) {
                        let sent = device.notify(message, unreadable);
                        start(Box::pin(async { sent.await.map(|()| String::new()) }));
                    }
                }
                Step::Release => held.iter().for_each(|reply| device.write(reply).unwrap()),
                Step::Elsewhere(_) | Step::Hold(_) => {}
            }
            settle().await;
            traces.push(server.borrow().snapshot(running.get()));
            if traces.last().is_some_and(Trace::is_blocked) {
                break;
            }
        }
        traces
    })
}

struct Client {
    process: Process,
    files: RefCell<[Option<File>; SLOTS]>,
    mapping: RefCell<Option<Rc<Mapping>>>,
}

fn nothing<T>(_: T) -> String {
    String::new()
}

impl Client {
    async fn call(&self, call: Call) -> Result<String> {
        let (process, files, mapping) =
            (&self.process, self.files.borrow().clone(), self.mapping.borrow().clone());
        let path = |(slot, names): At| Path { from: slot.and_then(|slot| files[slot].as_ref()), names };
        match (call, mapping) {
            (Call::Stat(at), _) => process.stat(path(at)).await.map(show_attr),
            (Call::Access(at, mask), _) => process.access(path(at), mask).await.map(nothing),
            (Call::Change(at, change), _) => process.change(path((None, at.1)), change).await.map(nothing),
            (Call::Mkdir(at), _) => process.mkdir(path(at), 0o777).await.map(nothing),
            (Call::Unlink(at), _) => process.unlink(path(at)).await.map(nothing),
            (Call::Rmdir(at), _) => process.rmdir(path(at)).await.map(nothing),
            (Call::Link(old, new), _) => process.link(path(old), path(new)).await.map(nothing),
            (Call::Rename(old, new, flags), _) => {
                process.rename(path(old), path(new), flags).await.map(nothing)
            }
            (Call::Open(slot, at, flags), _) if files[slot].is_none() => {
                let file = process.open(path(at), flags, 0o666).await?;
                Ok(nothing(self.files.borrow_mut()[slot].replace(file)))
            }
            (Call::On(slot, call), _) => match &files[slot] {
                Some(file) => self.call_on(file, slot, call).await,
                None => Ok(String::new()),
            },
            (Call::Load(offset), Some(mapping)) => {
                process.load(&mapping, offset, 8).await.map(show_bytes).map_err(|_| Errno::FAULT)
            }
            (Call::Store(offset, byte), Some(mapping)) if mapping.file().is_writable() => {
                process.store(&mapping, offset, &[byte; 8]).await.map(nothing).map_err(|_| Errno::FAULT)
            }
            (Call::Msync, Some(mapping)) => process.msync(&mapping).await.map(nothing),
            (Call::Munmap, Some(mapping)) => {
                self.mapping.take();
                process.munmap(Rc::into_inner(mapping).unwrap()).await;
                Ok(String::new())
            }
            _ => Ok(String::new()),
        }
    }

    async fn call_on(&self, file: &File, slot: usize, call: FileCall) -> Result<String> {
        let process = &self.process;
        match call {
            FileCall::Close => {
                self.files.borrow_mut()[slot] = None;
                process.close(file.clone()).await.map(nothing)
            }
            FileCall::Stat => process.fstat(file).await.map(show_attr),
            FileCall::List if file.is_directory() => process
                .list(file)
                .await
                .map(|entries| entries.iter().map(|entry| entry.name.as_str()).collect()),
            _ if file.is_directory() => Ok(String::new()),
            FileCall::Change(change) => process.change_open(file, change).await.map(nothing),
            FileCall::SeekEnd => process.seek_end(file).await.map(|end| end.to_string()),
            FileCall::Fsync => process.fsync(file).await.map(nothing),
            FileCall::Read(..) | FileCall::ReadAsync(..) | FileCall::Splice(..) if !file.is_readable() => {
                Err(Errno::BADF)
            }
            FileCall::Read(offset, length) => process.read(file, offset, length).await.map(show_bytes),
            FileCall::ReadAsync(offset, length) => {
                process.read_async(file, offset, length).await.map(show_bytes)
            }
            FileCall::Splice(offset, length) => process.splice(file, offset, length).await.map(show_bytes),
            FileCall::Write(..) | FileCall::Fallocate(..) if !file.is_writable() => Err(Errno::BADF),
            FileCall::Write(offset, length, byte) => {
                process.write(file, offset, &vec![byte; length as usize]).await.map(|count| count.to_string())
            }
            FileCall::Fallocate(mode, offset, length) => {
                process.fallocate(file, mode, offset..offset + length).await.map(nothing)
            }
            FileCall::Mmap if self.mapping.borrow().is_none() => {
                Ok(nothing(self.mapping.replace(Some(Rc::new(process.mmap(file).await?)))))
            }
            FileCall::Mmap | FileCall::List => Ok(String::new()),
        }
    }
}
