const { c, control, start, player, placesOf, print, range, sleep, need, end } = require('../lib/find.cjs');
const sit = async (d, seconds) => { d.resume(); await sleep(seconds); d.pause(); await sleep(2); };
(async () => {
  await start();
  const students = await Promise.all(range(12).map(async i => {
    const name = 's' + i, laptop = player(name, 7, { home: '10.100.1.2' }), phone = player(name, 7);
    await phone.load(3000); await sit(phone, 1.5);
    await laptop.load(60000); await sit(laptop, 1.5);
    phone.session.checkPlaces(); await sleep(0.5);   // As when its tab comes into view.
    return { name, laptop, phone };
  }));
  if (!control) await c.kill(...c.all('store'));
  await Promise.all(students.map(async ({ laptop, phone }) => { await sit(phone, 2); await sit(laptop, 4); }));
  await sleep(2);
  c.cut(['home-1'], c.all('edge'), 6, { reset: true }); await sleep(1.2);   // The laptop's Wi-Fi drops.
  if (!control) await c.restart(...c.all('store'));
  await sleep(12);
  const lists = await Promise.all(students.map(async ({ name }) => (await placesOf(c.env, name, 7))?.map(p => p.frame)));
  print(students[0].laptop); console.log(lists.join(' | '));
  need(lists.every(list => list?.length === 2), 'the store did not return');
  const wrong = lists.filter(([first]) => first < 60000).length;
  end(+(wrong > 0), `${wrong ? 'BUG' : 'OK'}: the laptop played last, and ${wrong} of ${lists.length} students now continue at the phone's place`);
})();
