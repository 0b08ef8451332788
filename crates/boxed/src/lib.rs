//! The attribute that `allmend-env` exports as `boxed`.

use proc_macro::TokenStream;
use quote::{ToTokens, format_ident, quote};
use syn::visit_mut::{self, VisitMut};
use syn::{FnArg, GenericParam, ItemFn, Lifetime, Pat, ReturnType, Type, parse_macro_input, parse_quote};

/// Has an `async fn` compiled once, in its own crate, by returning its future in a box.
///
/// Otherwise each crate that awaits it compiles it again, with all that it awaits in turn. So this belongs on every
/// `async fn` with much code behind it that another crate calls. It costs an allocation, and changes nothing else: the
/// body starts at the first poll, and the arguments live until it ends.
#[proc_macro_attribute]
pub fn boxed(_options: TokenStream, function: TokenStream) -> TokenStream {
    let mut function = parse_macro_input!(function as ItemFn);
    let signature = &mut function.sig;
    if signature.asyncness.take().is_none() {
        return syn::Error::new_spanned(signature, "only an `async fn` can be boxed")
            .into_compile_error()
            .into();
    }

    // A block takes only the fields that it names, so each argument is bound again inside it, whole.
    let mut bindings = Vec::new();
    let mut elided = Vec::new();
    let mut name_elided = Elided(|| {
        let name = Lifetime::new(&format!("'elided{}", elided.len()), signature.ident.span());
        elided.push(name.clone());
        name
    });
    for (index, argument) in signature.inputs.iter_mut().enumerate() {
        name_elided.visit_fn_arg_mut(argument);
        bindings.push(match argument {
            FnArg::Receiver(syn::Receiver { self_token, .. }) => quote!(let _ = &#self_token;),
            FnArg::Typed(argument) => {
                let name = match &*argument.pat {
                    Pat::Ident(plain) => plain.ident.clone(),
                    _ => format_ident!("argument{index}"),
                };
                let pattern = std::mem::replace(&mut *argument.pat, parse_quote!(#name));
                quote!(let __whole = #name; let #pattern = __whole;)
            }
        });
    }

    let mut output: Type = match &signature.output {
        ReturnType::Default => parse_quote!(()),
        ReturnType::Type(_, output) => (**output).clone(),
    };
    Elided(|| elided.first().cloned().unwrap_or(parse_quote!('_))).visit_type_mut(&mut output);

    let is_method = signature.receiver().is_some();
    let generics = &mut signature.generics;
    if is_method {
        generics.make_where_clause().predicates.push(parse_quote!(Self: 'call));
    }
    generics.params.extend(elided.iter().map(|name| -> GenericParam { parse_quote!(#name) }));
    for borrowed in Vec::from_iter(generics.lifetimes().map(|it| it.lifetime.clone())) {
        generics.make_where_clause().predicates.push(parse_quote!(#borrowed: 'call));
    }
    generics.params.push(parse_quote!('call));
    signature.output = parse_quote!(-> ::std::pin::Pin<Box<dyn Future<Output = #output> + 'call>>);

    let body = &function.block.stmts;
    // The box comes first, so that the future is made in its place and not copied there.
    function.block = parse_quote!({
        let __place = Box::new_uninit();
        Box::into_pin(Box::write(__place, async move {
            if let Some(typed) = None::<#output> {
                return typed;
            }
            #(#bindings)*
            #(#body)*
        }) as Box<dyn Future<Output = #output>>)
    });
    function.attrs.push(parse_quote!(#[inline(never)]));
    function.into_token_stream().into()
}

/// Replaces each lifetime that a signature leaves out by the next that this gives.
struct Elided<F>(F);

impl<F: FnMut() -> Lifetime> VisitMut for Elided<F> {
    fn visit_receiver_mut(&mut self, receiver: &mut syn::Receiver) {
        match &mut receiver.reference {
            Some((_, lifetime)) => _ = lifetime.get_or_insert_with(&mut self.0),
            None => self.visit_type_mut(&mut receiver.ty),
        }
    }

    fn visit_type_reference_mut(&mut self, reference: &mut syn::TypeReference) {
        reference.lifetime.get_or_insert_with(&mut self.0);
        visit_mut::visit_type_reference_mut(self, reference);
    }

    fn visit_lifetime_mut(&mut self, lifetime: &mut Lifetime) {
        if lifetime.ident == "_" {
            *lifetime = self.0();
        }
    }

    // Those in `Fn(&T)` and `fn(&T)` are that function's own.
    fn visit_parenthesized_generic_arguments_mut(&mut self, _: &mut syn::ParenthesizedGenericArguments) {}

    fn visit_type_bare_fn_mut(&mut self, _: &mut syn::TypeBareFn) {}
}
