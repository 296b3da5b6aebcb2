const { c, control, start, player, serving, heard, range, sleep, now, need, end } = require('../lib/find.cjs');
(async () => {
  await start({ edges: 2, streams: 2, replicas: 3, directors: 1, settings: '[edge]\ncapacity = 4' });
  const ada = player('ada', 7, { buffer: 10 }), others = range(12).map(i => player('s' + i, 100 + i));
  const ben = player('ben', 7);
  await Promise.all([ada.open(1000), ben.open(1000)]);
  for (const d of others) await d.open(1000);
  await sleep(4);
  ada.pause(); await sleep(12);   // Her buffer fills, and her frames stop.
  const { edge } = serving(ada); need(edge, 'she did not play');
  need(ada.session.viewing.fed === false, 'her buffer did not fill');
  if (!control) { await c.kill(edge); await c.restart(edge); }
  await sleep(12);
  const t = now(); ada.resume(); await sleep(10);
  const shown = ada.tape.shownAt.filter(x => x > t).length, why = new Set(heard(ada, 'refused').map(e => e.m.reason + '/' + e.m.short_of));
  end(shown > 200 ? 0 : 1, `${shown} frames in the 10 s after her resume; refusals: ${[...why].join() || 'none'}`);
})();
