//! The windows that are too narrow for a simulation to meet often.

use super::*;
use crate::cache::size::tests::play;

const THREAD: u32 = 7;

/// Lets the kernel trust `inode` in the root, which is returned.
fn trust_in_root(cache: &Cache, inode: &Inode) -> Rc<Inode> {
    // For `scripts/planted-bugs`.
    std::env::var("ALLMEND_PLANT").into_iter().for_each(allmend_env::sim::plant);
    let root = cache.inode(NodeId::ROOT).unwrap();
    assert!(cache.trust(&root, &(root.id, "name".into()), inode, THREAD).is_some());
    root
}

#[test]
fn a_name_is_not_expired_before_the_thread_that_is_to_trust_it_has_run() {
    play(async |kernel, cache, inode| {
        kernel.is_starved.set(true);
        let root = trust_in_root(cache, inode);
        cache.lose_names_of(&inode.file);
        let mut expire = std::pin::pin!(cache.expire_doubted(&root));
        assert!(timeout(60 * WAIT_MAX, &mut expire).await.is_err());
        assert_eq!(cache.counters.names_expired.get(), 0);
        cache.receipts.heard_from(THREAD);
        expire.await;
        assert_eq!(cache.counters.names_expired.get(), 1);
    });
}

#[test]
fn no_gate_opens_once_a_lease_has_been_found_void() {
    play(async |_, cache, inode| {
        let root = trust_in_root(cache, inode);
        let opens = || !cache.open_gate(&root, now() + WAIT_MAX, THREAD).length.is_zero();
        assert!(opens());
        cache.doubt_all_names();
        assert!(!opens());
        cache.note_expiry(inode);
        assert!(opens());
    });
}

#[test]
fn a_file_with_very_many_links_has_few_names_to_take_back_and_loses_inodes() {
    play(async |kernel, cache, inode| {
        let root = cache.inode(NodeId::ROOT).unwrap();
        for link in 0..5000 {
            let attributes = crate::cache::Attributes::new(Default::default());
            let alias = cache.inodes.borrow_mut().add(inode.file.id, attributes);
            cache.limit_aliases(&alias.file);
            cache.trust(&root, &(root.id, link.to_string().into()), &alias, THREAD);
        }
        assert!(kernel.notifications.get() > 0);
        cache.lose_names_of(&inode.file);
        assert!((1..=TRUSTED_ALIASES_MAX as u64).contains(&cache.counters.attributes_expired.get()));
    });
}
